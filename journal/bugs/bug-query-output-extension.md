# `query --output x.xlsx` wrote CSV silently

- **Found by** an independent tester (a model instance).
- **Symptom.** A file named `.xlsx` or `.json` held CSV, without a message.
- **Cause.** An unknown extension selects the default format.
- **Fix.** `query` warns, unless `--format` is given. It still writes CSV, because the help of earlier releases promises that to programs.
- **Test.** `query_warns_of_csv_in_a_file_with_another_extension` in `crates/pastnet/tests/ratings.rs`.
- **Cost.** None.
