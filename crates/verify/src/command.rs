//! The command line that `pastnet verify`, `pastnet-verify` and the verifier page share.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use pastnet_anchor::TrustedRoots;
use pastnet_evidence::RootFingerprint;
use pastnet_log::{MAX_FILE_BYTES, Policy};

use crate::file_system::{FileSystem, LocalFileSystem};
use crate::files::{ExhibitFiles, read_outside_file};
use crate::format::REPORT_FILE;
use crate::other_rating::RatingArguments;
use crate::report::shorten_list;
use crate::verifier::verify_exhibit_in;
use crate::{
    Findings, LogSource, PolicyOptions, RecordsFile, Requirements, Unreadable, VerifyOptions,
    render_details,
};

const REJECTED: u8 = 1;
const INCONCLUSIVE: u8 = 3;
const UNREADABLE: u8 = 4;

/// Returns the end of the help text of the command called `name`.
pub fn format_examples(name: &str) -> String {
    format!(
        "\
Examples:
  {name} exhibit.zip --root FINGERPRINT
  {name} january --root FINGERPRINT --site weir --from 2027-01-01T00:00:00Z --to 2027-02-01T00:00:00Z
  {name} january --root FINGERPRINT --details january.html
  {name} january --root FINGERPRINT --records records.json
  {name} january --root FINGERPRINT --site weir --rating own-rating.csv --unit cfs
  {name} january --root FINGERPRINT --timestamp-roots authority.pem --json
  {name} january --root FINGERPRINT --site weir --policy policy.txt --log log

Exit codes:
  0  The evidence supports every row, verdict and total and the report, and no row that was
     saved by the printed as-of time is omitted
  1  Rejected: the exhibit is altered or false, or does not cover what the options require,
     or --log shows that the log has forked
  3  The rows match the evidence, but a verified row or a total has changed since or under a
     corrected rule, completeness or a record is unproven, a check could not be completed, or
     under --policy, evidence is not cosigned in time, is omitted, or the log is stale
  4  A file cannot be read, for example after its line endings were converted"
    )
}

#[derive(clap::Args)]
pub struct Arguments {
    /// The exhibit: its ZIP file, its directory, or the directory that it was unpacked into
    #[arg(value_name = "PATH")]
    path: PathBuf,
    /// Fingerprint of the root key, from a source other than the exhibit. The operator finds it
    /// in `pastnet status` and as `root_fingerprint` in `deployment.toml`
    #[arg(long, value_name = "FINGERPRINT")]
    root: RootFingerprint,
    /// Reject the exhibit unless it includes this sensor (repeatable)
    #[arg(long = "sensor", value_name = "ID")]
    sensors: Vec<String>,
    /// Reject the exhibit unless it includes every device of this site (repeatable)
    #[arg(long = "site", value_name = "ID")]
    sites: Vec<String>,
    /// Reject the exhibit if its range or its total starts after this time
    #[arg(long = "from", value_name = "TIME", value_parser = parse_time_ms)]
    from_ms: Option<u64>,
    /// Reject the exhibit unless it is complete, and its total extends, until this time
    #[arg(long = "to", value_name = "TIME", value_parser = parse_time_ms)]
    to_ms: Option<u64>,
    /// The current records, from `pastnet records` or a gateway (repeatable)
    #[arg(long, value_name = "FILE")]
    records: Vec<PathBuf>,
    /// Reject the exhibit unless it, or --records, has every declaration until this time, and do
    /// not accept it if readings that arrived by then could fill one of its gaps
    #[arg(long = "as-of", value_name = "TIME", value_parser = parse_time_ms)]
    as_of_ms: Option<u64>,
    /// Root certificates of RFC 3161 authorities, one of which must have timestamped every
    /// verified reading
    #[arg(long, value_name = "PEM")]
    timestamp_roots: Option<PathBuf>,
    /// The log and the cosigners that you trust. The exhibit's seals and records must have been
    /// cosigned in time, so that the observatory cannot have made them afterwards
    #[arg(long, value_name = "FILE")]
    policy: Option<PathBuf>,
    /// The directory of a current copy of the public log, of which no seal or record about the
    /// exhibit's sensors and sites may be omitted. `pastnet verify` also takes its URL
    #[arg(long, value_name = "LOCATION", requires = "policy")]
    log: Option<PathBuf>,
    /// Reads the log instead of the directory `log`.
    #[arg(skip)]
    remote_log: Option<Box<LogSource>>,
    #[command(flatten)]
    rating: RatingArguments,
    /// Write the charts, gaps, records and worked calculations to this new HTML file, from the evidence
    #[arg(long, value_name = "FILE")]
    details: Option<PathBuf>,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

impl Arguments {
    /// If `--log` is a URL, reads the log through the result of `open_log`. This crate has no network code.
    pub fn open_remote_log(&mut self, open_log: impl FnOnce(&str) -> Box<LogSource>) {
        let location = self.log.as_deref().and_then(Path::to_str);
        self.remote_log = location.filter(|it| it.contains("://")).map(open_log);
    }
}

/// Parses `now` or an RFC 3339 time. A verifier has no deployment, and so no local time.
fn parse_time_ms(text: &str) -> Result<u64, String> {
    let timestamp = match text {
        "now" => Ok(jiff::Timestamp::now()),
        _ => text.parse(),
    };
    (timestamp.ok().and_then(|timestamp| timestamp.as_millisecond().try_into().ok())).ok_or_else(|| {
        "expected `now` or an RFC 3339 time after 1969 with an offset, such as 2027-01-07T12:00:00-07:00".to_owned()
    })
}

/// Reads a file from outside the exhibit. Its faults say nothing about the exhibit.
fn parse_file<T>(
    file_system: &dyn FileSystem,
    path: &Path,
    parse: impl Fn(&[u8]) -> Result<T>,
) -> Result<T> {
    let parsed = read_outside_file(file_system, path).and_then(|bytes| parse(&bytes));
    Ok(parsed.map_err(|error| Unreadable::new(path, format!("{error:#}")))?)
}

fn parse_policy(bytes: &[u8]) -> Result<Policy> {
    let policy = Policy::parse(str::from_utf8(bytes).context("the policy is not UTF-8")?)?;
    ensure!(
        policy.has_quorum_rule(),
        "the policy has `quorum none`, under which nothing is proved"
    );
    Ok(policy)
}

/// Returns the source of the log in `directory`.
fn open_log_directory(file_system: &'static dyn FileSystem, directory: PathBuf) -> Box<LogSource> {
    Box::new(move |path| {
        ensure!(
            file_system.is_directory(&directory),
            "{directory:?} is not a directory; only `pastnet verify` reads a URL"
        );
        let (path, mut bytes) = (directory.join(path), Vec::new());
        if !file_system.has_entry(&path) {
            return Ok(None);
        }
        let file = file_system.open_file(&path);
        (file.and_then(|file| file.take(MAX_FILE_BYTES as u64).read_to_end(&mut bytes)))
            .with_context(|| format!("{path:?}"))?;
        Ok(Some(bytes))
    })
}

fn verify(
    file_system: &'static dyn FileSystem,
    arguments: Arguments,
) -> Result<(Findings, ExhibitFiles)> {
    let records_files =
        (arguments.records.iter()).map(|path| parse_file(file_system, path, RecordsFile::decode));
    let timestamp_roots = (arguments.timestamp_roots).map(|path| {
        parse_file(file_system, &path, |bytes| {
            Ok(TrustedRoots::from_pem(bytes)?)
        })
    });
    let policy = (arguments.policy).map(|path| parse_file(file_system, &path, parse_policy));
    let log =
        (arguments.remote_log).or(arguments.log.map(|it| open_log_directory(file_system, it)));
    let options = VerifyOptions {
        policy: policy.transpose()?.map(|policy| PolicyOptions {
            policy,
            log,
            now_ms: file_system.get_time_ms(),
        }),
        records_files: records_files.collect::<Result<_>>()?,
        timestamp_roots: timestamp_roots.transpose()?,
        other_rating: arguments.rating.read_rating()?,
        requirements: Requirements {
            sensors: arguments.sensors,
            sites: arguments.sites,
            from_ms: arguments.from_ms,
            to_ms: arguments.to_ms,
            as_of_ms: arguments.as_of_ms,
        },
    };
    let verified = verify_exhibit_in(file_system, &arguments.path, arguments.root, options)?;
    if let Some(path) = arguments.details {
        let details = render_details(&arguments.path, arguments.root)?;
        // An existing file could be one of the exhibit.
        (File::create_new(&path).and_then(|mut file| file.write_all(details.as_bytes())))
            .map_err(|error| Unreadable(format!("cannot create --details {path:?}: {error}")))?;
    }
    Ok(verified)
}

/// Returns the exit code for the result of [`crate::verify_exhibit`].
pub fn get_exit_code(result: &Result<Findings>) -> u8 {
    let is_unreadable = |cause: &(dyn std::error::Error + 'static)| {
        let inner = cause.downcast_ref().and_then(io::Error::get_ref);
        cause.is::<Unreadable>() || inner.is_some_and(|inner| inner.is::<Unreadable>())
    };
    match result {
        Ok(findings) if findings.is_conclusive() => 0,
        Ok(_) => INCONCLUSIVE,
        Err(error) if error.chain().any(is_unreadable) => UNREADABLE,
        Err(_) => REJECTED,
    }
}

/// Returns the last line of the output.
fn format_conclusion(findings: &Findings) -> String {
    let row_count = findings.count_rows();
    let objections = findings.list_objections();
    if objections.is_empty() {
        let notice = match findings.unattested_activations.is_empty() {
            true => "",
            false => {
                " Notice: the date of an amendment, retirement or delivery limit rests on an operator key alone; check it with --records of a migrated deployment."
            }
        };
        let observatory = match findings.cosigning {
            Some(_) => "Your policy holds, within the limits that are stated above.",
            None => {
                "Apart from valid external timestamps, nothing is proved against the observatory."
            }
        };
        let voided = match findings.voided_devices.len() {
            0 => String::new(),
            count => format!(
                " Notice: no row or total has the readings of the voided devices above ({count})."
            ),
        };
        let corrections = match findings.omitted_corrections.is_empty() {
            true => "",
            false => {
                " Notice: the rows and totals are as they were logged in time, without the omitted corrections above, which were late."
            }
        };
        format!(
            "Accepted: the evidence supports all {row_count} rows, their verdicts, any totals and the report, and no row is omitted from the ranges above that the stations had saved by {}. The exhibit proves nothing about later deliveries, or about other sensors or times. Thefts and corrections were checked until {}, and no later ones. {observatory}{notice}{voided}{corrections}",
            pastnet_rows::format_timestamp(findings.get_proven_as_of_ms()),
            pastnet_rows::format_timestamp(findings.get_checked_until_ms())
        )
    } else {
        let causes = shorten_list(objections.iter().cloned(), objections.len() as u64);
        format!(
            "Not accepted: the {row_count} rows match the exhibit's evidence, but {}.",
            Vec::from_iter(causes).join("; ")
        )
    }
}

/// The result of a verification.
pub struct Outcome {
    pub exit_code: u8,
    /// Absent if the exhibit is rejected or cannot be read.
    pub findings: Option<Findings>,
    /// The end of the output, which states the result and its cause.
    pub conclusion: String,
    /// The exhibit's report, if the exhibit is accepted.
    pub report: Option<String>,
    /// Whether it is rejected for a cause that shows no alteration, such as a mistyped site.
    pub is_input_mismatch: bool,
}

/// Verifies the exhibit that `arguments` name in `file_system`. Only `--rating` and `--details` use local files.
pub fn compute_outcome(file_system: &'static dyn FileSystem, arguments: Arguments) -> Outcome {
    let mut report = None;
    let result = verify(file_system, arguments).and_then(|(findings, files)| {
        if findings.is_conclusive() {
            report = Some(String::from_utf8(files.reread_file(REPORT_FILE)?)?);
        }
        Ok(findings)
    });
    let exit_code = get_exit_code(&result);
    let conclusion = match &result {
        Ok(findings) => format_conclusion(findings),
        Err(error) if exit_code == REJECTED => format!("Rejected: {error:#}"),
        Err(error) => format!("Cannot be read, so neither accepted nor rejected: {error:#}"),
    };
    Outcome {
        exit_code,
        is_input_mismatch: (result.as_ref())
            .is_err_and(|error| error.is::<crate::files::InputMismatch>()),
        findings: result.ok(),
        conclusion,
        report,
    }
}

fn print_findings(findings: &Findings, conclusion: &str, is_json: bool) -> Result<()> {
    let text = match is_json {
        true => serde_json::to_string_pretty(findings)?,
        false => format!("{findings}\n{conclusion}"),
    };
    writeln!(io::stdout(), "{text}").context("cannot print the findings")
}

/// Verifies the exhibit and prints the result.
pub fn run(arguments: Arguments) -> ExitCode {
    crate::progress::enable_progress();
    let is_json = arguments.json;
    let outcome = compute_outcome(&LocalFileSystem, arguments);
    let Some(findings) = &outcome.findings else {
        eprintln!("{}", outcome.conclusion);
        return outcome.exit_code.into();
    };
    match print_findings(findings, &outcome.conclusion, is_json) {
        Ok(()) => outcome.exit_code.into(),
        Err(error) => {
            eprintln!("error: {error:#}");
            outcome.exit_code.max(REJECTED).into()
        }
    }
}
