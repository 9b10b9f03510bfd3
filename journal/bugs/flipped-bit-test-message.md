# The test of a flipped bit failed now and then

- **Found by** `.ci/run`, in one of three runs.
- **Cause.** The page's content differs between runs. The bit can lengthen a match, and Zstandard then reports "Destination buffer is too small", which deltalake passes on without naming Zstandard. The read failed as it must, but the test did not know that message.
- **Fix.** `test_a_flipped_bit_in_a_page_is_an_error` also accepts Zstandard's two errors about lengths. It still requires an error from the decompression.
