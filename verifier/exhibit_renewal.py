"""The renewed pages of exhibit-format.md: current evidence for those with voided signatures."""

from contextlib import suppress

from exhibit_encoding import NEVER, Json, Reading, parse_values
from exhibit_registry import Registry
from exhibit_verdicts import Evaluation, Page, Verdict

CERTIFICATION_DELAY_MS = 60_000
# The verified readings of a page that stay verified, or None if the page is not renewed.
Renewed = set[Reading] | None


class Renewals:
    """The pages of the newer records' evidence that count."""

    def __init__(self, pages: list[Json], registry: Registry) -> None:
        self.registry = registry
        self.evaluations: dict[tuple[int, int], Evaluation] = {}
        for page in pages:
            with suppress(ValueError, LookupError):  # A further record can have voided it.
                self.add_page(Page(page, registry), registry)

    def add_page(self, page: Page, registry: Registry) -> None:
        evaluation = Evaluation(page, registry, 5)
        evaluation.check_delivery()
        is_recovered = any(
            item["cell"] == page.sensor >> 20 and item["at_ms"] > page.range.start
            for item in registry.list_values("recovery")
        )
        if page.range and page.is_trusted(registry) and not is_recovered:
            self.evaluations[page.sensor, page.range.start] = evaluation

    def is_received_later(self, page: Page, reading: Reading, current: Verdict) -> bool:
        """Returns whether reading can have arrived after the summaries of page were signed."""
        return page.as_of_ms // 1000 <= current.received_s < NEVER and (
            reading.timestamp_ms >= page.as_of_ms - CERTIFICATION_DELAY_MS
            or self.registry.find_sensor(page.sensor).window_length == 1
        )

    def renew_page(self, page: Page, verdicts: dict[Reading, Verdict]) -> Renewed:
        """verdicts are those of page under the exhibit's own registry."""
        from_ms, to_ms = page.range.start, min(page.range.stop, page.as_of_ms)
        confirmed: set[Reading] = set()
        while from_ms < max(to_ms, page.range.start + 1):
            keys = [key for key in self.evaluations if key[0] == page.sensor and key[1] <= from_ms]
            if not keys:
                return None
            evaluation = self.evaluations[max(keys)]
            if evaluation.page.range.stop <= from_ms or evaluation.page.as_of_ms < page.as_of_ms:
                return None
            for reading, current in evaluation.compute_verdicts().items():
                stated, is_verified = verdicts.get(reading), current.verdict == "verified"
                due_ms = current.received_s * 1000 + CERTIFICATION_DELAY_MS
                if is_verified and stated and stated.verdict == "verified":
                    confirmed.add(reading)
                elif (not stated or (is_verified and due_ms <= page.as_of_ms)) and (
                    page.range.start <= reading.timestamp_ms < to_ms
                    and not self.is_received_later(page, reading, current)
                    and parse_values(reading.payload)
                    and not evaluation.is_omitted(reading, current)
                ):
                    return None
            from_ms = evaluation.page.range.stop
        return confirmed
