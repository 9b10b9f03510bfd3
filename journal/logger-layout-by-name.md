# A logger file's layout comes from names, and its times must be monotonic

**Problem.** `replay` inferred the time column and interleaved series from the values: the share of repeated times, cycles, runs. After 36 fixes it still merged series
silently in four ways (distinct times, an empty code, months, a second time column), read `Annual Total`, and kept unordered rows. Each heuristic looked for evidence of a
fault and accepted the file otherwise, so every gap was a wrong answer.

| Option | Result |
|---|---|
| More heuristics | Did not converge |
| Always require `--time-column` | Breaks every documented command, including RDB and TOA5, whose layout is specified |
| Recognize the time column by name, parse it, and require monotonic times | Chosen. A gap in the names or notations is now an error that names an option |

**Monotonic times are not enough.** That was the first plan. Two devices that report a second apart, sorted by time, pass it. So a column that is named like a subject
(`site`, `device_id`), or that holds recurring words and is not named like a qualifier, must be constant. That refuses some single series, such as one with a column `Pump` of
`ON` and `OFF`, until `--ignore-column` is given. A numeric code with an unknown name cannot be told from a measurement, and remains undetected.

**Day and month.** Only the order of the rows matters, so no option chooses between them. Each convention that parses the whole column is tried, and the file is refused
if one rises and another falls. Times that restart (`23:45`, `00:00`; `Dec`, `Jan`) are never taken for newest first.

**Encodings.** The detector and the Windows-1252 fallback of [logger-files.md](logger-files.md) are gone, with their list of symbols that were safe to sign. One call decodes
UTF-8 or marked UTF-16. The cost is that a Windows-1252 table with `°C` is refused, with a message that says how to save it.
