"""`replay` must read a logger file's series oldest first, or refuse a file that it cannot read.

Usage: replay_misreads_file.py EXAMPLE [control]
control: the example's substitution removes the trigger.
"""

import re
import subprocess
import sys
from typing import NamedTuple

from harness import BINARY, IS_CONTROL, check_condition, run_main, write_temporary_table


class Example(NamedTuple):
    text: str
    control_substitution: tuple[str, str]
    expected_values: list[str] | None  # None if the file must be refused
    may_be_refused: bool = True


ZONE_CHANGE = "datetime,tz_cd,value\n2027-01-05 17:00,UTC,1.52\n2027-01-05 11:00,MST,1.53\n"
EXAMPLES = {
    "zone-column": Example(
        "Timestamp,Zone,value\n2027-01-05 05:00,North,410\n2027-01-05 05:30,South,95\n"
        "2027-01-06 05:00,North,420\n2027-01-06 05:30,South,97\n"
        "2027-01-07 05:00,North,415\n2027-01-07 05:30,South,96\n",
        ("Zone", "Area"),
        None,
    ),
    "numeric-code": Example(
        "Date,Tiefe,value\n2027-01-05,10,31\n2027-01-06,10,32\n2027-02-05,20,11\n2027-02-06,20,12\n",
        ("Tiefe", "Depth"),
        None,
    ),
    "numbered-months": Example(
        "Record,Billing period,value\n1,Apr 2026,5400\n2,Mar 2026,5300\n3,Feb 2026,5200\n4,Jan 2026,5100\n",
        (r"(\w+) 2026", r"01-\1-2026"),
        ["5100", "5200", "5300", "5400"],
    ),
    "numeric-dates": Example(
        "Date,value\n31102026,5100\n30112026,5200\n29122026,5300\n",
        (r"(\d\d)(\d\d)2026", r"\1/\2/2026"),
        ["5100", "5200", "5300"],
    ),
    "two-months": Example(
        "Date,value\n12.2026,5100\n01.2027,5200\n",
        (r"(\d\d)\.(\d{4})", r"\2-\1-01"),
        ["5100", "5200"],
    ),
    "zone-change": Example(
        ZONE_CHANGE, ("11:00,MST", "18:00,UTC"), ["1.52", "1.53"], may_be_refused=False
    ),
    "spanish-meridiem": Example(
        "Fecha,value\n17/01/2027 11:30:00 a. m.,1.51\n17/01/2027 12:00:00 p. m.,1.52\n"
        "17/01/2027 01:00:00 p. m.,1.53\n",
        (r"\. m\.", ".m."),
        ["1.51", "1.52", "1.53"],
        may_be_refused=False,
    ),
}


def main():
    example = EXAMPLES[sys.argv[1]]
    text = re.sub(*example.control_substitution, example.text) if IS_CONTROL else example.text
    command = [BINARY, "replay", write_temporary_table(text), "--column=value", "--dry-run"]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)
    values = result.stdout.split()
    check_condition(
        example.may_be_refused if result.returncode else values == example.expected_values,
        f"exit code {result.returncode} with {values}; expected {example.expected_values or 'an error'}. {result.stderr}",
    )


run_main(main)
