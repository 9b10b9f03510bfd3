//! A store and cosigners in memory, with faults.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures::future::BoxFuture;
use pastnet_archive::{LogReader, LogStore};
use pastnet_evidence::RootFingerprint;
use pastnet_log::test_support::MemoryLog;
use pastnet_log::*;
use pastnet_log_io::*;
use pastnet_protocol::CellId;

pub const NOW_MS: u64 = 1_800_000_000_000;

pub fn create_entry(number: u64) -> Entry {
    let group = SensorGroup {
        first_ms: number,
        last_ms: number,
        sensors: NumberSet::from_iter([5]),
    };
    Entry::Seal(SealEntry {
        cell: CellId(0),
        is_certified: true,
        commitment: [0; 32],
        groups: vec![group],
    })
}

/// Returns the keys of all tests.
pub fn create_keys() -> MemoryLog {
    MemoryLog::new(RootFingerprint([7; 32]))
}

pub fn create_policy() -> Policy {
    Policy::parse(&create_keys().format_policy()).unwrap()
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// The call fails, and has no effect.
    Refusal,
    /// The call has its effect, and fails.
    LostResponse,
    /// The call has its effect or not, and it and all later ones fail.
    Crash { has_effect: bool },
}

/// Counts the calls of one process, and fails one of them.
#[derive(Default)]
pub struct Faults {
    pub call_count: usize,
    pub fault: Option<(usize, Fault)>,
    /// Each bit decides whether a call lets another process run first.
    pub schedule: u64,
    /// The call with this index has its effect only once the field is `None`.
    pub delayed_call: Option<usize>,
}

pub type Files = Arc<Mutex<BTreeMap<String, Vec<u8>>>>;

pub fn copy_files(files: &Files) -> Files {
    Arc::new(Mutex::new(files.lock().unwrap().clone()))
}

#[derive(Clone, Default)]
pub struct Process(pub Arc<Mutex<Faults>>);

impl Process {
    async fn call<T>(&self, effect: impl FnOnce() -> T) -> Result<T> {
        let (index, fault, schedule) = {
            let mut faults = self.0.lock().unwrap();
            faults.call_count += 1;
            faults.schedule = faults.schedule.wrapping_mul(6_364_136_223_846_793_005);
            (faults.call_count - 1, faults.fault, faults.schedule)
        };
        for _ in 0..schedule >> 61 {
            tokio::task::yield_now().await;
        }
        while self.0.lock().unwrap().delayed_call == Some(index) {
            tokio::task::yield_now().await;
        }
        match fault {
            Some((at, Fault::Crash { .. })) if index > at => {}
            Some((at, Fault::LostResponse | Fault::Crash { has_effect: true })) if index == at => {
                drop(effect())
            }
            Some((at, _)) if index == at => {}
            _ => return Ok(effect()),
        }
        bail!("injected fault")
    }

    pub fn open(&self, files: &Files) -> LogReader {
        LogReader::new(Arc::new(Store(self.clone(), files.clone())))
    }
}

struct Store(Process, Files);

/// Checks that no write takes anything back.
fn store_file(files: &mut BTreeMap<String, Vec<u8>>, path: &str, bytes: Vec<u8>) {
    let Some(old) = files.insert(path.into(), bytes.clone()) else {
        return;
    };
    if path == HEAD_PATH {
        let [old, new] = [old, bytes].map(|it| SignedHead::parse(it).map_or(0, |it| it.get_size()));
        assert!(old <= new, "the tree head has shrunk from {old} to {new}");
    } else if path.starts_with("heads/") {
        let [old, new] = [old, bytes].map(|it| decode_heads(&it).unwrap_or_default());
        let is_kept = |old: &SignedHead| new.iter().any(|it| it.get_head() == old.get_head());
        assert!(old.iter().all(is_kept), "{path} has lost a tree head");
    } else {
        assert!(old == bytes || old == b"damaged", "{path} has changed");
    }
}

impl LogStore for Store {
    fn read_file<'a>(&'a self, path: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        Box::pin(
            self.0
                .call(move || self.1.lock().unwrap().get(path).cloned()),
        )
    }

    fn write_file<'a>(&'a self, path: &'a str, bytes: Vec<u8>) -> BoxFuture<'a, Result<()>> {
        Box::pin(
            self.0
                .call(move || store_file(&mut self.1.lock().unwrap(), path, bytes)),
        )
    }

    fn replace_file<'a>(
        &'a self,
        path: &'a str,
        expected: Option<Vec<u8>>,
        bytes: Vec<u8>,
    ) -> BoxFuture<'a, Result<bool>> {
        Box::pin(self.0.call(move || {
            let mut files = self.1.lock().unwrap();
            (files.get(path) == expected.as_ref())
                .then(|| store_file(&mut files, path, bytes))
                .is_some()
        }))
    }

    fn create_file<'a>(&'a self, path: &'a str, bytes: Vec<u8>) -> BoxFuture<'a, Result<bool>> {
        Box::pin(self.0.call(move || {
            let mut files = self.1.lock().unwrap();
            !files.contains_key(path) && files.insert(path.into(), bytes).is_none()
        }))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Behavior {
    #[default]
    Honest,
    Down,
    Silent,
    /// States a size that it has never seen.
    Ahead,
    /// Cosigns anything.
    Accepting,
    WrongSignature,
    WrongTime,
}

/// The cosigners, with every tree head that one was shown.
#[derive(Default)]
pub struct Cosigners {
    pub behaviors: [Behavior; 4],
    pub latest: [Option<TreeHead>; 4],
    pub shown: Vec<TreeHead>,
}

impl Cosigners {
    fn respond(&mut self, index: usize, request: &str) -> (u16, String) {
        let (header, note) = request.split_once("\n\n").unwrap();
        let mut lines = header.lines();
        let old_size: u64 = lines.next().unwrap()["old ".len()..].parse().unwrap();
        let decode_hash = |line| BASE64_STANDARD.decode(line).unwrap().try_into().unwrap();
        let (proof, head) = (
            Vec::from_iter(lines.map(decode_hash)),
            SignedHead::parse(note).unwrap(),
        );
        self.shown.push(head.get_head().clone());
        let keys = create_keys().cosigners;
        let known = self.latest[index].as_ref();
        match self.behaviors[index] {
            Behavior::Down | Behavior::Silent => (503, String::new()),
            Behavior::Ahead => (409, "1000000\n".into()),
            Behavior::Accepting => (200, keys[index].cosign(&head, NOW_MS / 1000)),
            Behavior::WrongSignature => (200, keys[3 - index].cosign(&head, NOW_MS / 1000)),
            Behavior::WrongTime => (200, keys[index].cosign(&head, 1)),
            Behavior::Honest if old_size != known.map_or(0, |it| it.size) => {
                (409, format!("{}\n", known.map_or(0, |it| it.size)))
            }
            _ if known
                .is_some_and(|it| verify_consistency(it, head.get_head(), &proof).is_err()) =>
            {
                (422, String::new())
            }
            Behavior::Honest => {
                self.latest[index] = Some(head.get_head().clone());
                (200, keys[index].cosign(&head, NOW_MS / 1000))
            }
        }
    }
}

struct Transport(Process, Arc<Mutex<Cosigners>>, usize);

impl CosignerTransport for Transport {
    fn add_checkpoint(&self, body: String) -> BoxFuture<'_, Result<(u16, String)>> {
        Box::pin(async move {
            if self.1.lock().unwrap().behaviors[self.2] == Behavior::Silent {
                std::future::pending::<()>().await;
            }
            (self
                .0
                .call(|| self.1.lock().unwrap().respond(self.2, &body)))
            .await
        })
    }
}

/// An archive and its cosigners.
#[derive(Default)]
pub struct World {
    pub archive: Files,
    pub cosigners: Arc<Mutex<Cosigners>>,
}

impl World {
    pub fn start_writer(&self, process: &Process, mirror: &Files) -> LogWriter {
        let keys = create_keys();
        let create_client = |(index, key): (usize, &CosignerKey)| {
            let transport = Transport(process.clone(), self.cosigners.clone(), index);
            CosignerClient::new(key.get_verifier_key().clone(), Box::new(transport))
        };
        let clients = Vec::from_iter(keys.cosigners.iter().enumerate().map(create_client));
        let (log, mirror) = (
            process.open(&self.archive),
            Mirror::new(process.open(mirror)),
        );
        LogWriter::new(keys.key, false, log, mirror, clients)
    }

    pub fn set_behaviors(&self, behaviors: [Behavior; 4]) {
        self.cosigners.lock().unwrap().behaviors = behaviors;
    }

    /// Checks that the archive's log passes an audit, has each of `numbers` once and nothing else, and
    /// extends every tree head that a cosigner was shown.
    pub async fn check_log(&self, numbers: impl IntoIterator<Item = u64>) {
        let (log, policy) = (Process::default().open(&self.archive), create_policy());
        let sensors = Default::default();
        let report = audit_log(&log, Some(&policy), None, &sensors, true, NOW_MS).await;
        let mut scanner = LogScanner::new(report.unwrap().head.get_head());
        for head in &self.cosigners.lock().unwrap().shown {
            scanner.expect_head(head).unwrap();
        }
        let mut logged = read_numbers(&log, scanner).await.unwrap();
        let mut expected = Vec::from_iter(numbers);
        logged.sort();
        expected.sort();
        assert_eq!(logged, expected);
    }
}

async fn read_numbers(log: &LogReader, mut scanner: LogScanner) -> Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for tile in scanner.list_bundles() {
        for (_, entry) in scanner.push_bundle(&log.read_tile(tile).await?)? {
            if let Entry::Seal(seal) = entry {
                numbers.push(seal.get_first_ms());
            }
        }
    }
    scanner.finish()?;
    Ok(numbers)
}

/// Appends those of `numbers` that the log lacks and publishes the tree head, as the gateway does.
pub async fn run_cycle(writer: &mut LogWriter, numbers: std::ops::Range<u64>) -> Result<Cosigning> {
    loop {
        let mut tip = writer.load_tip().await?;
        let scanner = LogScanner::new(tip.get_head().get_head());
        let logged = read_numbers(writer.get_mirror(), scanner).await?;
        let missing = numbers.clone().filter(|number| !logged.contains(number));
        let entries = Vec::from_iter(missing.map(create_entry));
        if !entries.is_empty() {
            match writer.append(&tip, &entries, NOW_MS).await? {
                Some(new_tip) => tip = new_tip,
                None => continue,
            }
        }
        return writer.publish(&tip, NOW_MS).await;
    }
}
