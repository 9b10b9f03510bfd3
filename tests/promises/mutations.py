"""Shows that each rule can fail, by altering a history that passes."""

from collections.abc import Callable
from dataclasses import replace
from decimal import Decimal
from functools import partial

from history import (
    PROOF_AGE_MS,
    STOLEN_WINDOW_LENGTH,
    Answer,
    Declaration,
    History,
    Reading,
    Row,
    SensorHistory,
    SeriesRecord,
    Total,
)
from rules import KEY_PERIOD_MS, check_history
from series_rule import compute_corrections

# A mutation alters one intact sensor's history and its final answer, whose rows are all verified.
Mutation = Callable[[SensorHistory, Answer], object]


def replace_first_row(answer: Answer, **fields: object) -> None:
    answer.rows[0] = answer.rows[0]._replace(**fields)  # type: ignore[arg-type]


def alter_reading(answer: Answer, **fields: object) -> Reading:
    reading = answer.rows[0].reading._replace(**fields)  # type: ignore[arg-type]
    replace_first_row(answer, reading=reading)
    return reading


def verify_forgery(sensor: SensorHistory, answer: Answer, theft_ms: int, **fields: object) -> None:
    sensor.theft = (theft_ms, theft_ms)
    sensor.forged[alter_reading(answer, **fields)] = answer.start_ms


def omit_acked_fork(sensor: SensorHistory, answer: Answer) -> None:
    fork = answer.rows[0].reading._replace(values=("-1",))
    sensor.theft = (0, 0)
    sensor.forged[fork] = sensor.acked[fork] = answer.start_ms - 1


def invent_conflict(_: SensorHistory, answer: Answer) -> None:
    replace_first_row(answer, verdict="unverifiable", reason="conflict", received_at_ms=None)


def invent_conflict_after_theft(sensor: SensorHistory, answer: Answer) -> None:
    sensor.theft = (answer.end_ms, answer.end_ms)
    invent_conflict(sensor, answer)


def invent_conflict_before_closing(sensor: SensorHistory, answer: Answer) -> None:
    index = answer.rows[0].reading.sensor_index
    sensor.forged_closing_indices = range(index + 1, index + STOLEN_WINDOW_LENGTH)
    invent_conflict_after_theft(sensor, answer)


def invent_conflict_after_closing(sensor: SensorHistory, answer: Answer) -> None:
    answer.rows.reverse()
    reading = answer.rows[0].reading
    sensor.forged_closing_indices = range(reading.sensor_index)
    sensor.thief_exit_ms = reading.timestamp_ms
    invent_conflict_after_theft(sensor, answer)


def delay_measurement(sensor: SensorHistory, answer: Answer) -> None:
    sensor.taken[answer.rows[0].reading] += 3_600_000


def add_copy(_: SensorHistory, answer: Answer) -> None:
    copy = answer.rows[-1]._replace(verdict="unverifiable", reason="conflict", received_at_ms=None)
    answer.rows.append(copy)


def lose_unacked_reading(sensor: SensorHistory, answer: Answer) -> None:
    del sensor.acked[answer.rows.pop().reading]


def ignore_declaration(sensor: SensorHistory, answer: Answer) -> None:
    compromise_ms = answer.rows[-1].reading.timestamp_ms
    sensor.declarations.append(Declaration(compromise_ms, answer.start_ms - 2, answer.start_ms - 1))


def ignore_declaration_within_a_second(sensor: SensorHistory, answer: Answer) -> None:
    row = answer.rows[-1]
    received_at_ms = row.reading.timestamp_ms // 1000 * 1000
    answer.rows[:] = [row._replace(received_at_ms=received_at_ms)]
    compromise_ms = max(received_at_ms + 999, row.reading.timestamp_ms)
    sensor.declarations.append(Declaration(compromise_ms, answer.start_ms - 2, answer.start_ms - 1))


def ignore_end_of_service(sensor: SensorHistory, answer: Answer) -> None:
    sensor.service_ends.append(
        Declaration(0, answer.start_ms - 2, answer.start_ms - 1, stored_ms=1)
    )


def hide_fork(sensor: SensorHistory, answer: Answer) -> None:
    fork = answer.rows[0].reading._replace(timestamp_ms=answer.rows[-1].reading.timestamp_ms)
    sensor.theft, sensor.acked[fork] = (0, 0), answer.start_ms - 1
    answer.rows.append(Row(fork, "pending", "awaiting_witnesses", None, None))


def omit_declared_fork(sensor: SensorHistory, answer: Answer) -> None:
    omit_acked_fork(sensor, answer)
    answer.is_default_output = True
    sensor.declarations.append(Declaration(answer.end_ms, answer.start_ms - 2, answer.start_ms - 1))


def omit_from_default_output(_: SensorHistory, answer: Answer) -> None:
    answer.is_default_output = True
    answer.rows.pop()


def ignore_declaration_in_replica(sensor: SensorHistory, answer: Answer) -> None:
    answer.age_ms = PROOF_AGE_MS + 2
    sensor.declarations.append(Declaration(0, answer.start_ms, answer.start_ms + 1))


def ignore_fork(sensor: SensorHistory, answer: Answer) -> None:
    sensor.theft = (0, 0)
    for index in range(2 * STOLEN_WINDOW_LENGTH):
        fork = Reading(index, answer.start_ms, ("-1",))
        sensor.forged[fork] = sensor.acked[fork] = answer.start_ms
        answer.rows.append(Row(fork, "unverifiable", "conflict", None, None))


def declare_after_receipt(sensor: SensorHistory, answer: Answer, verdict: str) -> None:
    """Shows the first row as received after a compromise that follows its `received_at`."""
    compromise_ms = (answer.rows[0].received_at_ms or 0) + 10_000
    sensor.declarations.append(Declaration(compromise_ms, answer.start_ms - 2, answer.start_ms - 1))
    reason = "received_after_compromise"
    replace_first_row(answer, verdict=verdict, reason=reason, received_at_ms=compromise_ms)


def ignore_series_record(sensor: SensorHistory, answer: Answer, kind: str) -> None:
    lifetime = Declaration(0, answer.start_ms - 4, answer.start_ms - 3)
    sensor.series_records.append(SeriesRecord(kind, "2", 0, answer.end_ms, lifetime))


def apply_series_record(sensor: SensorHistory, answer: Answer, kind: str) -> None:
    ignore_series_record(sensor, answer, kind)
    records = sensor.series_records
    answer.rows[:] = [r._replace(corrections=compute_corrections(r, records)) for r in answer.rows]


def ignore_shift(sensor: SensorHistory, answer: Answer) -> None:
    apply_series_record(sensor, answer, "rating")
    ignore_series_record(sensor, answer, "shift")


def ignore_series_withdrawal(sensor: SensorHistory, answer: Answer) -> None:
    apply_series_record(sensor, answer, "exclude")
    lifetime = sensor.series_records[0].lifetime
    lifetime.withdrawing_ms, lifetime.withdrawn_ms = answer.start_ms - 2, answer.start_ms - 1


def invent_offset(sensor: SensorHistory, answer: Answer) -> None:
    apply_series_record(sensor, answer, "offset")
    sensor.series_records.clear()


def alter_total(
    sensor: SensorHistory, answer: Answer, error: str, extra_ms: int, is_settled: bool
) -> None:
    """Adds a total of the first second of the first reading, which is wrong by the arguments."""
    _, from_ms, values = answer.rows[0].reading
    volume, covered_ms = Decimal(values[0]) + Decimal(error), 1000 + extra_ms
    bounds_ms = from_ms, from_ms + 1000
    sensor.totals.append(Total("mutation", 0, 1000, *bounds_ms, volume, covered_ms, is_settled))


MUTATIONS: list[tuple[str, str, Mutation]] = [
    ("total", "change a total", lambda s, a: alter_total(s, a, "0.000001", 0, True)),
    ("total", "leave a gap in a total", lambda s, a: alter_total(s, a, "0", -1, True)),
    ("total", "change an early total", lambda s, a: alter_total(s, a, "0.000001", 0, False)),
    ("total", "overstate an early coverage", lambda s, a: alter_total(s, a, "0", 1, False)),
    ("total", "inflate a partial total", lambda s, a: alter_total(s, a, "1000000", -1, False)),
    ("series", "ignore a rating", partial(ignore_series_record, kind="rating")),
    ("series", "ignore an offset", partial(ignore_series_record, kind="offset")),
    ("series", "ignore an exclusion", partial(ignore_series_record, kind="exclude")),
    ("series", "ignore a flag", partial(ignore_series_record, kind="flag")),
    ("series", "ignore a shift", ignore_shift),
    ("series", "apply a withdrawn exclusion", ignore_series_withdrawal),
    ("series", "apply an offset without a record", invent_offset),
    ("durability", "omit an acked reading", lambda _, a: a.rows.pop(0)),
    ("durability", "omit an acked fork", omit_acked_fork),
    ("durability", "omit a declared sensor's fork by default", omit_declared_fork),
    ("durability", "omit an acked reading by default", omit_from_default_output),
    ("freshness", "answer under an old proof", lambda _, a: setattr(a, "age_ms", 60_000)),
    ("summary", "count no reading", lambda s, _: setattr(s, "summarized_count", 0)),
    ("summary", "count too many readings", lambda s, _: setattr(s, "summarized_count", 10**6)),
    ("false_alarm", "declare an intact sensor", lambda s, a: s.add_cell_declaration(a.end_ms)),
    ("missed_alarm", "leave a fork undeclared", ignore_fork),
    ("taint", "ignore a cell's declaration", lambda s, _: s.add_cell_declaration(0)),
    ("taint", "ignore a declaration for over 5 s", ignore_declaration_in_replica),
    ("authenticity", "change a value", lambda _, a: alter_reading(a, values=("-1",))),
    ("authenticity", "change a timestamp", lambda _, a: alter_reading(a, timestamp_ms=1)),
    ("authenticity", "change an index", lambda _, a: alter_reading(a, sensor_index=10**6)),
    (
        "forward_security",
        "verify a rewritten reading",
        lambda s, a: verify_forgery(s, a, a.start_ms, values=("-1",)),
    ),
    (
        "forward_security",
        "verify a new index in an erased key period",
        lambda s, a: verify_forgery(s, a, a.start_ms + KEY_PERIOD_MS, sensor_index=10**6),
    ),
    ("ordering", "verify a fork", lambda s, a: verify_forgery(s, a, 0, values=("-1",))),
    ("ordering", "reverse time", lambda s, a: verify_forgery(s, a, 0, sensor_index=10**6)),
    ("taint", "ignore a declaration", ignore_declaration),
    ("taint", "round received_at down", ignore_declaration_within_a_second),
    ("one_verdict", "change a verdict", lambda _, a: replace_first_row(a, verdict="unverifiable")),
    ("one_verdict", "hide a fork", hide_fork),
    (
        "deadline",
        "verify a late row",
        lambda _, a: replace_first_row(a, received_at_ms=2 * a.end_ms),
    ),
    ("deadline", "ignore an end of service", ignore_end_of_service),
    ("soundness", "retire without cause", lambda _, a: replace_first_row(a, reason="retired")),
    ("stability", "revert to pending", lambda _, a: replace_first_row(a, verdict="pending")),
    ("stability", "raise received_at", lambda _, a: replace_first_row(a, received_at_ms=a.end_ms)),
    ("soundness", "taint without cause", lambda _, a: replace_first_row(a, verdict="tainted")),
    ("stability", "revoke after a declaration", partial(declare_after_receipt, verdict="pending")),
    ("soundness", "taint by receive time", partial(declare_after_receipt, verdict="tainted")),
    (
        "soundness",
        "invent a compromise",
        lambda _, a: replace_first_row(
            a, verdict="unverifiable", reason="received_after_compromise"
        ),
    ),
    (
        "quorum",
        "succeed with a row that lacks a quorum",
        lambda _, a: replace_first_row(a, verdict="pending", reason="no_quorum"),
    ),
    ("soundness", "invent a conflict", invent_conflict),
    ("soundness", "invent a conflict without a fork", invent_conflict_after_theft),
    ("soundness", "invent a conflict beside closing blocks", invent_conflict_before_closing),
    ("soundness", "invent a conflict after the thief's exit", invent_conflict_after_closing),
    (
        "invention",
        "fill a value without a certificate",
        lambda _, a: replace_first_row(a, verdict="pending", received_at_ms=None, has_value=True),
    ),
    ("invention", "omit a row", lambda _, a: replace_first_row(a, is_in_default_output=False)),
    ("quorum", "answer without a quorum", lambda _, a: setattr(a, "is_cut_off", True)),
    ("quorum", "answer in an outage", lambda s, a: s.read_outages.append((0, a.end_ms + 1))),
    ("quorum", "ack without a quorum", lambda s, a: s.ack_outages.append((0, a.end_ms))),
    ("time_bounds", "backdate received_at", lambda _, a: replace_first_row(a, received_at_ms=1)),
    ("time_bounds", "verify a timestamp of a slow clock", delay_measurement),
    ("shape", "repeat a row", lambda _, a: a.rows.append(a.rows[-1])),
    ("shape", "copy a row without a captured station", add_copy),
    ("liveness", "never ack", lambda s, _: s.acked.clear()),
    ("liveness", "lose a reading without an eviction", lose_unacked_reading),
]


def find_undetected_mutations(history: History) -> list[str]:
    """Returns the descriptions of the mutations that their rule does not report."""
    answers_by_sensor: dict[str, list[Answer]] = {}
    for answer in history.read_answers():
        answers = answers_by_sensor.setdefault(answer.sensor, [])
        if not answers or not answers[-1].is_final:
            answers.append(answer)
    name, (*earlier_answers, final_answer) = next(
        (name, answers)
        for name, answers in answers_by_sensor.items()
        if not history.sensors[name].theft
        and not history.sensors[name].declarations
        and not history.sensors[name].service_ends
        and not history.sensors[name].series_records
        and all(row.verdict == "verified" for row in answers[-1].rows)
        and len(answers[-1].rows) > 1
        and any(a.rows[:1] == answers[-1].rows[:1] for a in answers[:-1])
    )
    original = history.sensors[name]

    def list_violated_rules(mutation: Mutation) -> set[str]:
        sensor = SensorHistory(dict(original.taken), acked=dict(original.acked))
        answer = replace(final_answer, rows=list(final_answer.rows))
        mutation(sensor, answer)
        altered = History({name: sensor}, lambda: [*earlier_answers, answer], [])
        return set(check_history(altered).violations)

    if rules := list_violated_rules(lambda _, __: None):
        raise ValueError(f"the unaltered history of {name} violates {rules}")
    return [text for rule, text, mutation in MUTATIONS if rule not in list_violated_rules(mutation)]
