//! The demo's last step: an exhibit of the stolen sensor, for a verifier.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use jiff::tz::TimeZone;
use pastnet_exhibit::{ExhibitRequest, export_exhibit, write_zip};
use pastnet_protocol::SensorId;
use pastnet_verify::{Header, VerifyOptions, verify_exhibit};

use super::cluster::Cluster;
use super::output::{print_heading, print_text};

/// Writes the exhibit of `sensor` to a new ZIP file in the working directory, and verifies that.
pub(super) fn show_exhibit(cluster: &Cluster, sensor: SensorId, program: &str) -> Result<()> {
    print_heading("7. Give the other side an exhibit");
    let connection = &cluster.connection;
    let request = ExhibitRequest {
        sensors: vec![sensor],
        range_ms: 0..u64::MAX,
        time_zone: TimeZone::UTC,
        totals: None,
        header: Header::default(),
        may_disclose: false,
    };
    let directory = connection.deployment.get_directory().join("exhibit");
    let export = export_exhibit(&connection.client, None, &request, &directory);
    let exported = connection.runtime.block_on(export)?;
    let fingerprint = exported.root_fingerprint;
    let mut path = PathBuf::from(format!("demo-exhibit-{}.zip", &exported.exhibit_id[..8]));
    let file = File::create_new(&path).or_else(|_| {
        path = std::env::temp_dir().join(&path);
        File::create_new(&path)
    });
    (file.and_then(|file| write_zip(&directory, file)))
        .with_context(|| format!("cannot write {path:?}"))?;
    let findings = verify_exhibit(&path, fingerprint, VerifyOptions::default())?;
    ensure!(
        findings.is_conclusive(),
        "the exhibit is not accepted: {}",
        findings.list_objections().join("; ")
    );
    let (path, row_count) = (path.display(), findings.count_rows());
    print_text(&format!(
        "{path} proves the stolen sensor's {row_count} rows and their verdicts, without the stations.\n\
         The verifier accepts it. Repeat that with this file and fingerprint in pastnet-verify.html, or run:\n\n\
         {program} verify {path} --root {fingerprint}"
    ));
    Ok(())
}
