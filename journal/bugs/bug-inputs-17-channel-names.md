# inputs-17: a level logger's export was refused

**Found by** an independent tester (a model instance).

**How it showed.** Solinst exports list each channel on a line of its own above the table. `replay` took that line for the header of a first table.

**Cause.** Any row above the header that holds the column name, and has a row below it, counted as a table.

**Fix.** A lone name above a lone line like `UNIT: C` is metadata. A one-column table with numbers is still refused.

**Test.** `channel_names_above_the_header_start_no_table` in `crates/table/tests/logger.rs`.

**Cost.** None.
