# `sensor --export` needed `reader.key`

An independent tester (a model instance) found it on an offline machine that had only the authority key and the registry.

- **Cause:** the refresh before the export is optional, but opening its connection was not.
- **Fix:** the export warns and uses the local registry, as it does if no station answers.
- **Test:** `export_needs_no_reader_key`.
