#!/usr/bin/env bash
# Runs the cases of those fixed bugs that show only on real processes, and that no other regular test covers.
set -euo pipefail
exec bash "$(dirname "$0")/known-bugs.sh" feed-drops-declaration-in-partition former-owner-loses-totals attribute-name-case \
    revocation-drops-concurrent-record declared-disk-counts-as-erased \
    tiles-are-not-cached backup-of-guide tainted-row-has-value \
    two-totals-by-added-site timely-position-is-omitted \
    backdated-rating-takes-datastream-id old-cursor-blocks-declarations restore-admits-revoked-token \
    concurrent-recoveries-share-ids archive-lacks-atomic-create-directory \
    'unanswered-request*' recovery-stops-sampling 'queued-change-is-superseded*'
