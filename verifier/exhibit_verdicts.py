"""The rules of verdicts.md: the checks of a page of evidence, and the verdicts of its readings."""

from collections import Counter, defaultdict
from typing import NamedTuple

from exhibit_encoding import (
    HOUR_MS,
    NEVER,
    Json,
    Reading,
    compute_proof_root,
    decode_base64,
    get_clock_error_ms,
    get_integer,
    get_range,
    hash_parts,
    parse_leaf,
    parse_values,
    require,
    select_least,
    split_digests,
)
from exhibit_registry import Registry, Tenure, Timeliness

FORKED = (1 << 32) - 1
MAX_LISTING_EXCESS_S = 10
MAX_TESTIMONY_LEAF_BYTES = 16 << 10
END_OF_TIMESTAMPS_MS = 10_000 << 32
RECEIPT_MARGIN_MS = 11_000
PREMATURE_RECEIPT_MS = 2_000
MIN_PROVED_ERROR_MS = 1 << 16
MAX_PROVED_ERROR_MS = 35 * 60_000


class Excerpt(NamedTuple):
    is_seal: bool
    root: bytes
    leaf_hash: bytes
    entries: dict[Reading, int]
    signatures: list[Json]
    is_storable: bool  # Whether a notary would store it as testimony.
    digest: bytes  # Of the statement.
    tokens: list[bytes]
    position: tuple[int, int]  # Its leaf_index and leaf_count.


class SignedTime(NamedTuple):
    stated_s: int
    limited_s: int  # Raised to the bound of the signature's key period.
    slot: int
    signature: Json


class Proof(NamedTuple):
    leaf_hash: bytes | None  # None for the certificate.
    received_s: int
    trusted_s: int  # NEVER if the proof is not trusted.
    latest_times: list[int]  # The greatest time of each slot.


class Verdict(NamedTuple):
    verdict: str
    reason: str
    received_s: int


def compute_proved_error_ms(reading: Reading, received_s: int) -> int | None:
    """Returns the clock error that a receipt gives a reading with an unknown clock, if any."""
    width_ms = received_s * 1000 + RECEIPT_MARGIN_MS - reading.timestamp_ms
    is_premature = reading.timestamp_ms >= received_s * 1000 + PREMATURE_RECEIPT_MS
    if is_premature or width_ms > MAX_PROVED_ERROR_MS:
        return None
    return max(width_ms, MIN_PROVED_ERROR_MS)


def compute_clock_error_ms(reading: Reading, verdict: Verdict) -> int | None:
    """Returns the value of the column clock_error_ms."""
    own_error_ms = get_clock_error_ms(reading.payload)
    if own_error_ms is None and verdict.verdict == "verified":
        return compute_proved_error_ms(reading, verdict.received_s)
    return own_error_ms


class Quorum:
    """The summaries of one page. Raises ValueError unless they are valid and of q slots."""

    def __init__(self, page: Json, registry: Registry) -> None:
        self.sensor, self.range = get_integer(page["sensor"]), get_range(page)
        self.summaries: list[Json] = page["summaries"]
        tenures = registry.compute_tenures(self.sensor >> 20)
        as_of_by_slot = {}
        self.summary_digests: list[bytes] = []
        for summary in self.summaries:
            self.verify_summary(summary, registry)
            station = summary["signature"]["station"]
            require(station in tenures, f"station {station} has no tenure in the cell")
            tenure = tenures[station]
            as_of_by_slot[tenure.slot] = min(summary["as_of_ms"], tenure.until_ms)
        has_quorum = len(as_of_by_slot) == len(self.summaries) >= registry.q
        require(has_quorum, f"a page needs summaries of {registry.q} or more distinct slots")
        self.as_of_times: list[int] = list(as_of_by_slot.values())  # In the order of summaries.
        self.as_of_ms: int = sorted(self.as_of_times)[-registry.q]

    def verify_summary(self, summary: Json, registry: Registry) -> None:
        nonce, record_ids, sealed, unsealed, proof = (
            decode_base64(summary[key])
            for key in ("nonce", "record_ids", "sealed", "unsealed", "proof")
        )
        from_ms, to_ms, count = summary["from_ms"], summary["to_ms"], summary["leaf_count"]
        entry = from_ms.to_bytes(8) + to_ms.to_bytes(8) + len(split_digests(sealed)).to_bytes(4)
        root = compute_proof_root(entry + sealed + unsealed, summary["leaf_index"], count, proof)
        fields = nonce, summary["as_of_ms"].to_bytes(8), count.to_bytes(4), root, record_ids
        digest = hash_parts(b"pastnet/summary/v1", registry.fingerprint, *fields)
        require(len(nonce) == 16, f"a nonce has {len(nonce)} bytes")
        registry.verify_signature(summary["signature"], digest)
        self.summary_digests.append(digest)
        require(from_ms <= self.range.start and self.range.stop <= to_ms, "a summary is too short")
        for record_id in split_digests(record_ids):
            require(record_id.hex() in registry.known_ids, f"record {record_id.hex()} is missing")
        for reading in parse_leaf(unsealed, self.sensor):
            require(parse_values(reading.payload) is not None, "a listed payload is invalid")

    def list_common_record_ids(self, min_count: int) -> set[str]:
        """Returns the record ids that at least min_count summaries name."""
        counts: Counter[bytes] = Counter()
        for summary in self.summaries:
            counts.update(set(split_digests(decode_base64(summary["record_ids"]))))
        return {record_id.hex() for record_id, count in counts.items() if count >= min_count}

    def list_counted_summaries(self, registry: Registry) -> list[Json]:
        """Returns the summaries whose signatures no retirement voids."""
        tenures = registry.compute_tenures(self.sensor >> 20)
        return [
            summary
            for summary, digest in zip(self.summaries, self.summary_digests, strict=True)
            if (tenure := tenures.get(summary["signature"]["station"]))
            and tenure.counts_for_root(summary["signature"]["period"], digest)
        ]

    def is_trusted(self, registry: Registry) -> bool:
        """Returns whether k + 1 summaries have keys that no declaration or retirement exposes."""
        signatures = (summary["signature"] for summary in self.list_counted_summaries(registry))
        return bool(sum(not registry.is_declared(item) for item in signatures) > registry.k)

    def precedes_recovery(self, recovery: Json, registry: Registry) -> bool:
        """Returns whether every summary is from the cell as it was before recovery."""
        tenures = registry.compute_tenures(recovery["cell"])
        survivors = [tenures[item] for item in recovery["survivors"] if item in tenures]
        last_holders = [(item.slot, item.generation) for item in survivors]
        last_holders += [(item["slot"], item["generation"] - 1) for item in recovery["changes"]]

        def is_earlier(summary: Json) -> bool:
            signer = tenures[summary["signature"]["station"]]
            return summary["as_of_ms"] < recovery["at_ms"] and any(
                slot == signer.slot and last >= signer.generation for slot, last in last_holders
            )

        return sum(map(is_earlier, self.list_counted_summaries(registry))) == len(self.summaries)


class Page(Quorum):
    """One page of evidence, with valid summaries and excerpts."""

    def __init__(self, page: Json, registry: Registry) -> None:
        super().__init__(page, registry)
        self.excerpts = [self.verify_excerpt(excerpt, registry) for excerpt in page["excerpts"]]

    def verify_excerpt(self, excerpt: Json, registry: Registry) -> Excerpt:
        kind, leaf = ["testimony", "seal"].index(excerpt["kind"]), decode_base64(excerpt["leaf"])
        count, signatures = excerpt["leaf_count"], excerpt["signatures"]
        root = compute_proof_root(
            leaf, excerpt["leaf_index"], count, decode_base64(excerpt["proof"])
        )
        fields = bytes([kind]), (self.sensor >> 20).to_bytes(2), count.to_bytes(4), root
        digest = hash_parts(b"pastnet/statement/v1", registry.fingerprint, *fields)
        tokens = [decode_base64(token) for token in excerpt["timestamp_tokens"]]
        require(1 <= len(signatures) <= (32 if kind else 1), "wrong number of signatures")
        for signature in signatures:
            registry.verify_signature(signature, digest)
        entries = parse_leaf(leaf, self.sensor)
        require(len({item.number for item in entries}) == len(entries), "a leaf repeats an index")
        require(select_least(entries.values()) >= 2, "a signed reading has no receive time")
        is_storable = len(leaf) <= MAX_TESTIMONY_LEAF_BYTES and all(
            item.timestamp_ms < END_OF_TIMESTAMPS_MS and parse_values(item.payload) is not None
            for item in entries
        )
        leaf_hash = hash_parts(b"\0", leaf)
        parts = root, leaf_hash, entries, signatures, is_storable, digest, tokens
        return Excerpt(kind == 1, *parts, (excerpt["leaf_index"], count))


class Listing(NamedTuple):
    station: int
    sealed: set[bytes]
    unsealed: dict[Reading, int]


def counts_for_excerpt(tenure: Tenure, period: int, excerpt: Excerpt) -> bool:
    """Returns whether the key of period counts for the leaf of excerpt."""
    if excerpt.is_seal:
        return tenure.counts_for_root(period, excerpt.root)
    if period < tenure.retirement_period:
        return True
    listed_roots = tenure.listed_roots
    is_root_listed = excerpt.root.hex() in listed_roots
    seal_id = hash_parts(b"pastnet/listed-seal/v1", excerpt.root)
    leaf_id = hash_parts(b"pastnet/listed-leaf/v1", excerpt.root, excerpt.position[0].to_bytes(4))
    return (is_root_listed and seal_id.hex() not in listed_roots) or leaf_id.hex() in listed_roots


def find_conflicts(readings: list[Reading], refuting: set[Reading]) -> set[Reading]:
    """Returns those of the ascending readings that conflict with another one in refuting."""
    index_counts = Counter(item.number for item in refuting)
    conflicting = {item for item in readings if index_counts[item.number] > (item in refuting)}
    for direction in (1, -1):
        extreme_ms = -NEVER
        for reading in readings[::direction]:
            if extreme_ms > direction * reading.timestamp_ms:
                conflicting.add(reading)
            elif reading in refuting:
                extreme_ms = direction * reading.timestamp_ms
    return conflicting


class Evaluation:
    """The verdicts of a page under one registry and the rules of one exhibit version."""

    def __init__(self, page: Page, registry: Registry, version: int) -> None:
        self.page, self.registry, self.version = page, registry, version
        self.listings: list[Listing] = []
        self.forked_count = 0
        for summary in page.summaries:
            unsealed = parse_leaf(decode_base64(summary["unsealed"]), page.sensor)
            if version > 1 and FORKED in unsealed.values():
                self.forked_count += 1
                unsealed = {key: 0 if item == FORKED else item for key, item in unsealed.items()}
            sealed = set(split_digests(decode_base64(summary["sealed"])))
            unsealed = {key: item for key, item in unsealed.items() if self.is_considered(key)}
            self.listings.append(Listing(summary["signature"]["station"], sealed, unsealed))
        self.proofs: dict[Reading, list[Proof]] = defaultdict(list)
        self.seals: dict[bytes, dict[Reading, int]] = {}
        self.collect_proofs()

    def is_considered(self, reading: Reading) -> bool:
        return self.version > 1 or reading.timestamp_ms in self.page.range

    def limit_time(self, received_s: int, period: int, excerpt: Excerpt) -> int:
        """Testimony proves no receipt more than an hour before its key period."""
        migrations = self.registry.list_records("migration")
        is_bounded = any(record.issued_at_ms <= period * HOUR_MS for record in migrations)
        is_exempt = excerpt.is_seal or self.version < 3 or not is_bounded
        return received_s if is_exempt else max(received_s, (period - 1) * HOUR_MS // 1000)

    def collect_proofs(self) -> None:
        registry = self.registry
        tenures = registry.compute_tenures(self.page.sensor >> 20)
        testimony: dict[Reading, list[SignedTime]] = defaultdict(list)
        for excerpt in self.page.excerpts:
            if self.version > 2 and not (excerpt.is_seal or excerpt.is_storable):
                continue
            signers = [
                (tenure, signature)
                for signature in excerpt.signatures
                if (tenure := tenures.get(signature["station"]))
                and counts_for_excerpt(tenure, signature["period"], excerpt)
            ]
            if excerpt.is_seal and len({tenure.slot for tenure, _ in signers}) < registry.q:
                continue
            if excerpt.is_seal:
                self.seals[excerpt.leaf_hash] = excerpt.entries
            for reading, received_s in excerpt.entries.items():
                if not self.is_considered(reading):
                    continue
                counted = [
                    SignedTime(
                        received_s,
                        self.limit_time(received_s, signature["period"], excerpt),
                        tenure.slot,
                        signature,
                    )
                    for tenure, signature in signers
                    if signature["period"] * HOUR_MS <= reading.timestamp_ms + registry.retention_ms
                    and (excerpt.is_seal or tenure.counts_testimony(reading.timestamp_ms))
                ]
                if excerpt.is_seal:
                    seal = self.combine_signatures(reading, counted, excerpt.leaf_hash)
                    self.proofs[reading] += seal
                else:
                    testimony[reading] += counted
        for reading, counted in testimony.items():
            if certificate := self.combine_signatures(reading, counted, None):
                self.proofs[reading] += certificate

    def combine_signatures(
        self, reading: Reading, signed: list[SignedTime], leaf_hash: bytes | None
    ) -> list[Proof]:
        """Returns the proof of reading, if signed amounts to one."""
        k = self.registry.k
        stated = dict(sorted(((item.slot, item.stated_s) for item in signed), reverse=True))
        quorum_s = select_least(stated.values(), self.registry.q) if self.version > 4 else NEVER
        counted = []
        for stated_s, limited_s, slot, signature in signed:
            time_s = max(stated_s, min(limited_s, quorum_s))
            is_declared = self.registry.is_declared(signature) or self.registry.is_exposed(
                signature, self.page.sensor >> 20, reading.timestamp_ms, time_s
            )
            counted.append((time_s, slot, is_declared))
        earliest = {slot: received_s for received_s, slot, _ in sorted(counted, reverse=True)}
        if len(earliest) < self.registry.q:
            return []
        received_s = select_least(earliest.values(), k + 1)
        undeclared = [(time_s, slot) for time_s, slot, is_declared in counted if not is_declared]
        is_trusted = len({slot for _, slot in undeclared}) > k
        trusted_s = max(received_s, min(undeclared)[0]) if is_trusted else NEVER
        latest = dict(sorted((slot, limited_s) for _, limited_s, slot, _ in signed))
        return [Proof(leaf_hash, received_s, trusted_s, list(latest.values()))]

    def check_delivery(self) -> None:
        """Raises ValueError unless the page has every seal and certificate that a summary names."""
        times_ms = self.page.range
        for _, sealed, unsealed in self.listings:
            require(sealed <= self.seals.keys(), "a listed seal is missing")
            uncertified = [
                reading.number
                for reading, listed_s in unsealed.items()
                if listed_s < 2 and reading.timestamp_ms in times_ms
            ]
            first, last = min(uncertified, default=NEVER), max(uncertified, default=-1)
            for reading, listed_s in unsealed.items():
                is_earlier = reading.timestamp_ms < times_ms.start
                can_refute = first <= reading.number if is_earlier else reading.number <= last
                if listed_s >= 2 and (reading.timestamp_ms in times_ms or can_refute):
                    self.check_listed_time(reading, listed_s)

    def check_listed_time(self, reading: Reading, listed_s: int) -> None:
        proofs = self.proofs.get(reading, [])
        proven_s = select_least(proof.received_s for proof in proofs)
        require(proven_s <= listed_s, f"{reading} lacks its proof")
        latest_s = max(sorted(proof.latest_times)[-1 - self.registry.k] for proof in proofs)
        is_supported = self.version < 3 or listed_s <= latest_s + MAX_LISTING_EXCESS_S
        require(is_supported, f"{reading} is listed with a later time than its proofs have")

    def classify(self, reading: Reading, received_s: int) -> Timeliness:
        registry, sensor = self.registry, self.page.sensor
        if self.version == 1:
            is_late = received_s * 1000 >= registry.compromise_times[sensor]
            return Timeliness.COMPROMISED if is_late else Timeliness.TIMELY
        timeliness = registry.classify(sensor, reading.timestamp_ms, received_s)
        if self.version < 6 or get_clock_error_ms(reading.payload) is not None:
            return timeliness
        if registry.is_retired(sensor, received_s * 1000 + RECEIPT_MARGIN_MS, received_s):
            return max(timeliness, Timeliness.RETIRED)
        is_wide = compute_proved_error_ms(reading, received_s) is None
        return max(timeliness, Timeliness.LATE if is_wide else Timeliness.TIMELY)

    def lacks_time(self, reading: Reading, proven_s: int) -> bool:
        """Returns whether neither the sensor nor the receipt bounds the time of reading."""
        if get_clock_error_ms(reading.payload) is not None:
            return False
        is_wide = proven_s < NEVER and compute_proved_error_ms(reading, proven_s) is None
        return is_wide or self.version < 6 or parse_values(reading.payload) is None

    def list_times(self, reading: Reading) -> list[int]:
        return [item.unsealed[reading] for item in self.listings if reading in item.unsealed]

    def is_expired(self, reading: Reading) -> bool:
        return reading.timestamp_ms + self.registry.retention_ms < self.page.as_of_ms

    def select_deciding_proofs(self, reading: Reading) -> list[Proof]:
        """Returns the proofs of reading, or its timely seals if they replace an overdue proof."""

        def is_overdue(received_s: int) -> bool:
            return self.registry.is_overdue(self.page.sensor, reading.timestamp_ms, received_s)

        proofs = self.proofs.get(reading, [])
        if self.version < 6 or not proofs or not is_overdue(min(p.received_s for p in proofs)):
            return proofs
        seals = [proof for proof in proofs if proof.leaf_hash and not is_overdue(proof.received_s)]
        counts = (sum(seal.leaf_hash in item.sealed for item in self.listings) for seal in seals)
        return seals if any(count > self.registry.k for count in counts) else proofs

    def decide_verdict(self, reading: Reading) -> Verdict:
        """Applies the table of verdicts without its condition of a conflict."""
        registry, proofs = self.registry, self.select_deciding_proofs(reading)
        trusted_s = select_least(proof.trusted_s for proof in proofs)
        proven_s = trusted_s if trusted_s < NEVER else select_least(p.received_s for p in proofs)
        listed_times = self.list_times(reading)
        listed_s = select_least((time_s for time_s in listed_times if time_s >= 2), registry.q)
        listed_s = min(listed_s, select_least(p.received_s for p in proofs if p.leaf_hash))
        stable_s = max(proven_s, listed_s)
        timeliness = self.classify(reading, proven_s) if proofs else None
        compromise_ms = registry.compromise_times[self.page.sensor]
        table = [
            (reading.timestamp_ms >= compromise_ms, "tainted", "after_compromise"),
            (timeliness == Timeliness.COMPROMISED, "unverifiable", "received_after_compromise"),
            (self.lacks_time(reading, proven_s), "unverifiable", "clock_unknown"),
            (proofs and trusted_s == NEVER, "unverifiable", "notaries_compromised"),
            (timeliness == Timeliness.LATE, "unverifiable", "late"),
            (timeliness == Timeliness.RETIRED, "unverifiable", "retired"),
            (stable_s < NEVER and not self.classify(reading, stable_s), "verified", ""),
            (proofs, "pending", "awaiting_witnesses"),
            (self.is_expired(reading), "unverifiable", "expired"),
            (listed_times.count(1) > registry.k, "pending", "witness_mismatch"),
            (True, "pending", "awaiting_witnesses"),
        ]
        received_s = stable_s if stable_s < NEVER else proven_s
        return next(Verdict(name, reason, received_s) for holds, name, reason in table if holds)

    def compute_verdicts(self) -> dict[Reading, Verdict]:
        """Returns the verdict of each reading in the page's range, in the order of the rows."""
        readings = sorted({*self.proofs, *(key for item in self.listings for key in item.unsealed)})
        verdicts = {item: self.decide_verdict(item) for item in readings}
        if self.version == 1:
            refuting = {item for item in readings if verdicts[item].verdict == "verified"}
        else:
            proofs = ((key, self.select_deciding_proofs(key)) for key in self.proofs)
            refuting = {key for key, items in proofs if any(p.trusted_s < NEVER for p in items)}
        conflicting = find_conflicts(readings, refuting)
        if self.version > 6:
            earlier = {
                it for it in refuting if not verdicts[it].reason.endswith("after_compromise")
            }
            conflicting -= earlier - find_conflicts(readings, earlier)
        for reading in conflicting:
            if not verdicts[reading].reason.endswith("after_compromise"):
                verdicts[reading] = Verdict("unverifiable", "conflict", verdicts[reading][2])
        return {key: item for key, item in verdicts.items() if key.timestamp_ms in self.page.range}

    def is_omitted(self, reading: Reading, verdict: Verdict) -> bool:
        if self.version == 1 or verdict.received_s < NEVER:
            return False
        registry = self.registry
        is_declared = registry.compromise_times[self.page.sensor] < NEVER
        if verdict.reason == "conflict" and not is_declared and self.forked_count <= registry.k:
            return True
        seals = {leaf_hash for leaf_hash, entries in self.seals.items() if reading in entries}
        listers = [
            item.station
            for item in self.listings
            if reading in item.unsealed or seals & item.sealed
        ]
        return all(registry.exposed_periods[station] < NEVER for station in listers)
