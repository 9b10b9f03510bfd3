//! Verifies an exhibit with no network and no deployment.

use std::path::Path;
use std::sync::Arc;
use std::thread;

use anyhow::{Context, Result, ensure};
use pastnet_anchor::TrustedRoots;
use pastnet_evidence::{Record, Registry, RootFingerprint, decode_records};

use crate::evidence_file::EvidenceFile;
use crate::findings::Findings;
use crate::format::{HEADER_FILE, Header, READINGS_FILE, REGISTRY_FILE, REPORT_FILE};
use crate::manifest::{check_manifest, open_file, read_file};
use crate::row_comparer::RowComparer;

/// Inputs to [`verify_exhibit`] that come from outside the exhibit.
#[derive(Default)]
pub struct VerifyOptions {
    /// Registry records under which the verdicts are computed a second time.
    pub newer_records: Vec<Record>,
    /// Without these, timestamp tokens are only counted.
    pub timestamp_roots: Option<TrustedRoots>,
}

/// Checks that the exhibit in `directory` has exactly the rows, verdicts and report that its
/// evidence supports under the root key `fingerprint`. An error means that the exhibit is
/// rejected. The caller must also consider [`Findings::is_conclusive`].
pub fn verify_exhibit(
    directory: &Path,
    fingerprint: RootFingerprint,
    options: VerifyOptions,
) -> Result<Findings> {
    let header = Header::parse(&read_file(directory, HEADER_FILE)?).context(HEADER_FILE)?;
    let registry = decode_records(&read_file(directory, REGISTRY_FILE)?)
        .and_then(|records| Registry::from_records(fingerprint, records))
        .with_context(|| {
            format!(
                "{REGISTRY_FILE} is not a valid registry of root fingerprint {fingerprint} \
                 (the fingerprint is wrong, or the exhibit is altered or of another deployment)"
            )
        })?;
    let mut newer_registry = registry.clone();
    let new_records = newer_registry
        .insert_all(options.newer_records)
        .context("the newer records are invalid")?;
    let evidence = EvidenceFile {
        directory,
        ranges: &header.ranges,
        registry: &Arc::new(registry),
        newer_registry: Some(&newer_registry).filter(|_| !new_records.is_empty()),
        timestamp_roots: options.timestamp_roots.as_ref(),
    };
    let check_rows = || {
        let comparer = RowComparer::new(open_file(directory, READINGS_FILE)?);
        let (findings, report, comparer) = evidence.derive_rows(comparer)?;
        comparer.finish()?;
        anyhow::Ok((findings, report))
    };
    thread::scope(|scope| {
        let manifest_check = scope.spawn(|| check_manifest(directory));
        // A difference in the rows is the more specific error, so it is reported first.
        let (findings, report) = check_rows()?;
        manifest_check
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
        ensure!(
            read_file(directory, REPORT_FILE)? == report.as_bytes(),
            "{REPORT_FILE} does not match the evidence"
        );
        Ok(findings)
    })
}
