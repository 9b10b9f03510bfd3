"""The verdict rules of exhibit formats 1 and 2, which must not change."""

from collections import Counter

from exhibit_encoding import NEVER, Reading, get_clock_error_ms, select_least
from exhibit_registry import Registry, Timeliness
from exhibit_verdicts import Evaluation, Listing, Page, Proof, Verdict


class FrozenEvaluation(Evaluation):
    """needs_agreement is false for version 1, and for summaries that predate the registry."""

    def __init__(self, page: Page, registry: Registry, version: int, needs_agreement: bool) -> None:
        super().__init__(page, registry, version)
        self.needs_agreement = needs_agreement

    def find_commitment(self, reading: Reading, listing: Listing) -> int:
        """Returns the least time that listing or one of its seals gives reading, or NEVER."""
        times = [listing.unsealed.get(reading, 0)]
        times += [self.seals[item].get(reading, 0) for item in listing.sealed & self.seals.keys()]
        return select_least(time_s for time_s in times if time_s >= 2)

    def list_commitments(self, reading: Reading, received_s: int) -> list[int]:
        times = (self.find_commitment(reading, listing) for listing in self.listings)
        return [max(time_s, received_s) for time_s in times if time_s < NEVER]

    def find_agreed_time(self, reading: Reading, proofs: list[Proof], received_s: int) -> int:
        """Returns the time of a class other than timely to which q summaries commit, or NEVER."""
        commitments = self.list_commitments(reading, received_s)
        classes = {time_s: self.classify(reading, time_s) for time_s in commitments}
        counts = Counter(classes[time_s] for time_s in commitments)
        agreed_s = select_least(
            time_s for time_s, item in classes.items() if item and counts[item] >= self.registry.q
        )
        if agreed_s == NEVER:
            return NEVER
        lower_bound = self.classify(reading, max(map(self.compute_lower_bound, proofs)))
        if lower_bound < classes[agreed_s] and not self.is_expired(reading):
            return NEVER
        return received_s if classes[agreed_s] == self.classify(reading, received_s) else agreed_s

    def has_lapsed(self, reading: Reading) -> bool:
        """Returns whether q summaries have let reading expire without a commitment."""
        expiry_ms = reading.timestamp_ms + self.registry.retention_ms
        refusing_count = sum(
            expiry_ms < as_of_ms and self.find_commitment(reading, listing) == NEVER
            for listing, as_of_ms in zip(self.listings, self.page.as_of_times, strict=True)
        )
        return bool(refusing_count >= self.registry.q)

    def decide_verdict(self, reading: Reading) -> Verdict:
        """Applies the table of verdicts without its condition of a conflict."""
        registry, proofs = self.registry, self.proofs.get(reading, [])
        trusted = [proof for proof in proofs if proof.trusted_s < NEVER]
        received_s = select_least(proof.trusted_s for proof in trusted)
        received_s = received_s if trusted else select_least(p.received_s for p in proofs)
        listed_times = self.list_times(reading)
        listed_s = select_least((time_s for time_s in listed_times if time_s >= 2), registry.q)
        candidates = [p.trusted_s if p.leaf_hash else max(p.trusted_s, listed_s) for p in trusted]
        is_sealed = any(proof.leaf_hash for proof in proofs)
        if self.version > 1 and trusted and is_sealed and not any(p.leaf_hash for p in trusted):
            candidates.append(received_s)
        stable_s = NEVER
        if any(item < NEVER and not self.classify(reading, item) for item in candidates):
            stable_s = received_s
        elif trusted and self.needs_agreement and not is_sealed and self.has_lapsed(reading):
            self.proofs[reading] = proofs = trusted = []
            received_s = NEVER
        elif trusted and self.needs_agreement:
            stable_s = self.find_agreed_time(reading, trusted, received_s)
        elif proofs and self.classify(reading, received_s):
            stable_s = received_s
        timeliness = self.classify(reading, stable_s) if stable_s < NEVER else None
        compromise_ms = registry.compromise_times[self.page.sensor]
        table = [
            (reading.timestamp_ms >= compromise_ms, "tainted", "after_compromise"),
            (timeliness == Timeliness.COMPROMISED, "tainted", "received_after_compromise"),
            (get_clock_error_ms(reading.payload) is None, "unverifiable", "clock_unknown"),
            (proofs and not trusted, "unverifiable", "notaries_compromised"),
            (timeliness == Timeliness.TIMELY, "verified", ""),
            (timeliness == Timeliness.LATE, "unverifiable", "late"),
            (timeliness == Timeliness.RETIRED, "unverifiable", "retired"),
            (trusted, "pending", "awaiting_witnesses"),
            (self.is_expired(reading), "unverifiable", "expired"),
            (listed_times.count(1) > registry.k, "pending", "witness_mismatch"),
            (True, "pending", "awaiting_witnesses"),
        ]
        received_s = received_s if stable_s == NEVER else stable_s
        return next(Verdict(name, reason, received_s) for holds, name, reason in table if holds)

    def compute_lower_bound(self, proof: Proof) -> int:
        """Returns the least time to which the testimony of the missing slots can bring proof."""
        missing_count = 0 if proof.leaf_hash else self.registry.n - len(proof.latest_times)
        rank = self.registry.k + 1 - missing_count
        lower_bound_s = select_least(proof.latest_times, rank) if rank > 0 else 0
        return lower_bound_s if missing_count else max(lower_bound_s, proof.trusted_s)
