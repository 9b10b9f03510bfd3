//! Appends to a log, and has its tree heads cosigned.
//!
//! A cosigner refuses a fork for good. Three rules prevent one:
//!
//! - Entries are committed by creating the batch file that is named after their first index. Of two
//!   writers only one succeeds, and the batch has the tree head. Every other file follows from the
//!   batches, so any writer can complete the work of one that crashed.
//! - A tree head is in the writer's own mirror before anyone else sees it. An archive that was restored
//!   from a backup gets its missing entries from there.
//! - The mirror can be as old as the archive. The writer therefore shows the stored tree head to the
//!   cosigners before it appends.

use anyhow::{Context, Result, bail, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pastnet_archive::LogReader;
use pastnet_log::{
    Entry, KEY_PATH, LogKey, SignedHead, TILE_WIDTH, TreeBuilder, VerifierKey, decode_bundle,
    encode_bundle, format_batch_path,
};

use crate::cosigner::{Refusal, TimeOffset};
use crate::files::{
    advance_head, is_damage, keep_heads, read_verified_head, resume_tree, write_tiles,
};
use crate::{CosignerClient, Mirror, copy_log, read_log_key};

/// The most entries of one call of [`LogWriter::append`].
pub const MAX_BATCH_ENTRIES: usize = 4096;

/// Returns how many of `cosigner_count` cosigners must answer. Two such sets share a cosigner.
pub fn get_majority(cosigner_count: usize) -> usize {
    (cosigner_count / 2 + 1).min(cosigner_count)
}

/// The end of the committed entries. The archive and the mirror have all its tiles.
pub struct Tip {
    builder: TreeBuilder,
    head: SignedHead,
}

impl Tip {
    pub fn get_head(&self) -> &SignedHead {
        &self.head
    }
}

/// What the cosigners answered for one tree head.
#[derive(Debug, Default)]
pub struct Cosigning {
    /// The names of those that cosigned.
    pub cosigners: Vec<String>,
    /// The names of the others, ascending, with the causes.
    pub failures: Vec<(String, String)>,
    refusal_count: usize,
}

impl Cosigning {
    fn add_result(&mut self, cosigner: &CosignerClient, result: &Result<SignedHead>) {
        let name = cosigner.get_key().get_name().to_owned();
        match result {
            Ok(_) => self.cosigners.push(name),
            Err(error) => {
                self.refusal_count += usize::from(error.is::<Refusal>());
                self.failures.push((name, format!("{error:#}")));
                self.failures.sort();
            }
        }
    }

    /// Returns each failure with its cosigner's name.
    pub fn describe_failures(&self) -> String {
        let failures = self.failures.iter();
        Vec::from_iter(failures.map(|(name, cause)| format!("{name}: {cause}"))).join("; ")
    }
}

/// One of any number of writers of a log. It can be dropped at any point.
pub struct LogWriter {
    key: LogKey,
    log: LogReader,
    mirror: Mirror,
    cosigners: Vec<CosignerClient>,
    /// Whether it is known that no majority has cosigned entries which the mirror lacks.
    is_confirmed: bool,
}

impl LogWriter {
    /// `is_new_key` states that `key` has just been generated, and so has signed nothing.
    pub fn new(
        key: LogKey,
        is_new_key: bool,
        log: LogReader,
        mirror: Mirror,
        cosigners: Vec<CosignerClient>,
    ) -> Self {
        Self {
            key,
            log,
            mirror,
            cosigners,
            is_confirmed: is_new_key,
        }
    }

    pub fn get_key(&self) -> &LogKey {
        &self.key
    }

    /// Returns the writer's own copy of the log.
    pub fn get_mirror(&self) -> &LogReader {
        self.mirror.get_log()
    }

    fn get_verifier_key(&self) -> &VerifierKey {
        self.key.get_verifier_key()
    }

    /// Returns the end of the log. First it completes any interrupted append, and gives the archive
    /// and the mirror what only the other has.
    pub async fn load_tip(&self) -> Result<Tip> {
        self.claim_log().await?;
        let mut tip = match self.read_tip().await {
            Err(error) if is_damage(&error) => {
                tracing::warn!("repairing the public log from this gateway's mirror: {error:#}");
                (self.restore_archive(true).await).context(error)?;
                self.read_tip().await?
            }
            result => result?,
        };
        let mirrored_size = self.read_mirrored_head().await?.map(|it| it.get_size());
        if let Some(size) = mirrored_size.filter(|size| *size > tip.head.get_size()) {
            // Another writer with this mirror can have appended since.
            tip = self.read_tip().await?;
            if size > tip.head.get_size() {
                let stored_size = tip.head.get_size();
                tracing::warn!(
                    "the archive's public log has {stored_size} entries; restoring {size} from this gateway's mirror"
                );
                self.restore_archive(false).await?;
                tip = self.read_tip().await?;
            }
        }
        self.update_mirror(&tip.head, false).await?;
        Ok(tip)
    }

    /// Makes this writer's key that of the log, unless the log has one.
    async fn claim_log(&self) -> Result<()> {
        let (key, store) = (self.get_verifier_key(), self.log.get_store());
        let line = || format!("{key}\n").into_bytes();
        loop {
            match read_log_key(&self.log).await {
                Ok(Some(stored)) if stored == *key => return Ok(()),
                Ok(Some(stored)) => bail!(
                    "the archive has the log {}, and gateway/log.key is of {}; copy that file from the gateway that started the log",
                    stored.get_name(),
                    key.get_name()
                ),
                Ok(None) => drop(store.create_file(KEY_PATH, line()).await?),
                Err(error) if is_damage(&error) => {
                    read_verified_head(&self.log, key).await?.context(error)?;
                    store.write_file(KEY_PATH, line()).await?;
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Reads the published tree head, and applies the batches after it.
    async fn read_tip(&self) -> Result<Tip> {
        let mut tip = match read_verified_head(&self.log, self.get_verifier_key()).await? {
            Some(head) => {
                let builder = resume_tree(&self.log, head.get_head(), head.get_size()).await?;
                self.create_tip(builder)
            }
            None => self.create_tip(TreeBuilder::default()),
        };
        let read_batch = |size| async move { self.log.read_file(&format_batch_path(size)).await };
        while let Some(batch) = read_batch(tip.head.get_size()).await? {
            tip = self.apply_batch(tip, &batch).await?;
        }
        Ok(tip)
    }

    fn create_tip(&self, builder: TreeBuilder) -> Tip {
        let edge = builder.get_edge();
        let head = self.key.sign_head(edge.get_size(), edge.compute_root());
        Tip { builder, head }
    }

    /// Writes the tiles of the committed `batch`, which follows `tip`.
    async fn apply_batch(&self, Tip { mut builder, head }: Tip, batch: &[u8]) -> Result<Tip> {
        let items = decode_bundle(batch)?;
        let (note, entries) = (items.split_first())
            .filter(|(_, entries)| !entries.is_empty())
            .with_context(|| format!("{} has no entry", format_batch_path(head.get_size())))?;
        let new_head = SignedHead::parse(note)?;
        new_head.verify_log_signature(self.get_verifier_key())?;
        let mut tiles = builder.append(entries)?;
        builder.get_edge().check_head(new_head.get_head())?;
        tiles.extend(builder.encode_partial_tiles(head.get_size()));
        write_tiles(&self.log, tiles).await?;
        Ok(self.create_tip(builder))
    }

    async fn read_mirrored_head(&self) -> Result<Option<SignedHead>> {
        match read_verified_head(self.get_mirror(), self.get_verifier_key()).await {
            Err(error) if is_damage(&error) => Ok(None),
            result => result,
        }
    }

    /// Copies the mirror to the archive: what that lacks, or with `is_repair` every tile.
    pub async fn restore_archive(&self, is_repair: bool) -> Result<()> {
        let Some(head) = self.read_mirrored_head().await? else {
            return Ok(());
        };
        let key = self.get_verifier_key();
        (copy_log(
            self.get_mirror(),
            &head,
            head.get_size(),
            key,
            &self.log,
            is_repair,
        )
        .await)
            .context("cannot restore the archive's public log from this gateway's mirror")?;
        Ok(())
    }

    /// Copies the tree `head` to the mirror: what that lacks, or with `is_repair` every tile.
    pub async fn update_mirror(&self, head: &SignedHead, is_repair: bool) -> Result<()> {
        (self.mirror)
            .update(
                &self.log,
                head,
                head.get_size(),
                self.get_verifier_key(),
                is_repair,
            )
            .await
            .context("cannot copy the archive's public log to this gateway's mirror")
    }

    /// Appends 1 to [`MAX_BATCH_ENTRIES`] `entries` at `tip`, and returns the new end. Returns `None`,
    /// and appends nothing, if another writer has appended there.
    pub async fn append(
        &mut self,
        tip: &Tip,
        entries: &[Entry],
        now_ms: u64,
    ) -> Result<Option<Tip>> {
        let count = entries.len();
        ensure!(
            (1..=MAX_BATCH_ENTRIES).contains(&count),
            "the batch has {count} entries; expected 1 to {MAX_BATCH_ENTRIES}"
        );
        let path = format_batch_path(tip.head.get_size());
        if let Err(error) = self.confirm_tip(tip, now_ms).await {
            // The cosigners can know the entries of another writer.
            return (self.log.read_file(&path).await?).map_or(Err(error), |_| Ok(None));
        }
        let mut items = Vec::from_iter(entries.iter().map(Entry::encode));
        let mut builder = tip.builder.clone();
        builder.append(&items)?;
        items.insert(0, self.create_tip(builder).head.to_string().into());
        let batch = encode_bundle(&items);
        if !(self.log.get_store().create_file(&path, batch.clone())).await? {
            return Ok(None);
        }
        let tip = self.create_tip(tip.builder.clone());
        let tip = self.apply_batch(tip, &batch).await?;
        self.update_mirror(&tip.head, false).await?;
        Ok(Some(tip))
    }

    /// Fails if a majority of the cosigners may have cosigned entries after `tip`.
    ///
    /// After a start that needs a majority's cosignatures of `tip`. Later the mirror has what this
    /// writer has published, so only refusals count, and cosigners that are down do not stop the log.
    async fn confirm_tip(&mut self, tip: &Tip, now_ms: u64) -> Result<()> {
        let (count, mut cosigning) = (self.cosigners.len(), Cosigning::default());
        let majority = get_majority(count);
        let mut responses = self.request_cosignatures(tip, now_ms);
        while cosigning.cosigners.len() < majority
            && let Some((cosigner, result)) = responses.next().await
        {
            // Whatever its time, a cosignature shows that the cosigner has no later entry.
            let result = result.or_else(|error| match error.is::<TimeOffset>() {
                true => Ok(tip.head.clone()),
                false => Err(error),
            });
            cosigning.add_result(cosigner, &result);
        }
        drop(responses);
        self.is_confirmed &= cosigning.refusal_count <= count - majority;
        self.is_confirmed |= cosigning.cosigners.len() >= majority;
        ensure!(
            self.is_confirmed,
            "the log waits until {majority} cosigners confirm its {} entries. If it was restored from a backup, copy a current mirror over it. {}",
            tip.head.get_size(),
            cosigning.describe_failures()
        );
        Ok(())
    }

    fn request_cosignatures<'a>(
        &'a self,
        tip: &'a Tip,
        now_ms: u64,
    ) -> FuturesUnordered<impl Future<Output = (&'a CosignerClient, Result<SignedHead>)>> {
        let requests = FuturesUnordered::new();
        for cosigner in &self.cosigners {
            requests.push(async move {
                let request = cosigner.request_cosignature(self.get_mirror(), &tip.head, now_ms);
                (cosigner, request.await)
            });
        }
        requests
    }

    /// Asks every cosigner for its signature of `tip`, and publishes that tree head: once a majority has
    /// answered, and again when all have or their time is up.
    pub async fn publish(&mut self, tip: &Tip, now_ms: u64) -> Result<Cosigning> {
        let (mut head, mut cosigning) = (tip.head.clone(), Cosigning::default());
        let majority = get_majority(self.cosigners.len());
        let mut responses = self.request_cosignatures(tip, now_ms);
        while let Some((cosigner, result)) = responses.next().await {
            cosigning.add_result(cosigner, &result);
            if let Ok(cosigned) = result {
                head.merge_signatures(&cosigned);
                if cosigning.cosigners.len() == majority && !responses.is_empty() {
                    self.store_head(&head).await?;
                }
            }
        }
        drop(responses);
        self.is_confirmed |= cosigning.cosigners.len() >= majority;
        self.store_head(&head).await?;
        self.update_mirror(&head, false).await?;
        Ok(cosigning)
    }

    /// Keeps `head` among the past ones, and makes it the latest unless another writer's is longer.
    async fn store_head(&self, head: &SignedHead) -> Result<()> {
        let size = head.get_size();
        if size > 0 && head.get_cosignature_count() > 0 {
            keep_heads(&self.log, (size - 1) / TILE_WIDTH, vec![head.clone()]).await?;
        }
        advance_head(&self.log, head, self.get_verifier_key(), false).await
    }
}
