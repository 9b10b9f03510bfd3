//! Reads, writes and listings over `object_store`.

mod objects;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ClientConfigKey, ObjectStore, ObjectStoreExt, PutPayload, RetryConfig};
use tokio::sync::OnceCell;

/// The largest object that is read, before and after decompression.
pub const MAX_OBJECT_BYTES: usize = 512 << 20;
const LOCK_FILE_NAME: &str = "log-lock";
const RETRY_TIMEOUT: Duration = Duration::from_secs(20);
/// Limits one request to S3. An object of 4 MiB takes 9 minutes at 64 kbit/s.
const REQUEST_TIMEOUT: &str = "15m";
/// Limits the silence within a response to a read or a listing.
const READ_TIMEOUT: &str = "30s";

/// Returns the `ring` provider after making it the process-wide default, which HTTPS clients need.
#[allow(deprecated, reason = "the replacement needs rustls 0.24")]
pub fn get_tls_provider() -> Arc<rustls::crypto::CryptoProvider> {
    let provider = rustls::crypto::ring::default_provider();
    // An error means that a provider is already installed.
    let _ = provider.clone().install_default();
    Arc::new(provider)
}

#[derive(Clone)]
pub struct Store {
    reader: Arc<dyn ObjectStore>,
    /// Has no read timeout, which would run during the whole upload.
    writer: Arc<dyn ObjectStore>,
    literal_prefix: Path,
    /// Releases up to 0.4.0 percent-encoded the prefix.
    encoded_prefix: Path,
    selected_prefix: Arc<OnceCell<Path>>,
    /// For a directory, what [`Self::replace_object`] locks.
    lock_path: Option<PathBuf>,
}

impl Store {
    /// Opens `location`. All later paths are relative to `prefix` inside it.
    pub fn open(location: &str, prefix: &str) -> Result<Self> {
        Self::open_with_retries(location, prefix, RETRY_TIMEOUT)
    }

    /// Like [`Self::open`], and repeats a failed request to S3 for `retry_timeout`.
    pub fn open_with_retries(
        location: &str,
        prefix: &str,
        retry_timeout: Duration,
    ) -> Result<Self> {
        match location.split_once("://") {
            None => Self::open_directory(location, prefix, true),
            Some(("s3", path)) => {
                open_bucket(AmazonS3Builder::from_env(), path, prefix, retry_timeout)
            }
            Some((scheme, _)) => {
                bail!("the scheme is {scheme:?}; expected a directory or s3://BUCKET/PREFIX")
            }
        }
    }

    /// Opens the existing `directory`. Unless `is_durable`, a power loss can damage what is written.
    pub fn open_directory(directory: &str, prefix: &str, is_durable: bool) -> Result<Self> {
        let store = Arc::new(LocalFileSystem::new_with_prefix(directory)?.with_fsync(is_durable));
        let lock_path = match prefix {
            // A copy of a log is public, and gets no further file.
            "" => PathBuf::from(directory),
            _ => PathBuf::from_iter([directory, prefix, LOCK_FILE_NAME]),
        };
        Ok(Self {
            lock_path: Some(std::path::absolute(lock_path)?),
            ..Self::new(store.clone(), store, prefix)
        })
    }

    fn new(reader: Arc<dyn ObjectStore>, writer: Arc<dyn ObjectStore>, prefix: &str) -> Self {
        let parts = Vec::from_iter(prefix.split('/').filter(|part| !part.is_empty()));
        Self {
            reader,
            writer,
            // A segment such as `.` has only its encoded form.
            literal_prefix: Path::parse(parts.join("/")).unwrap_or_else(|_| Path::from(prefix)),
            encoded_prefix: Path::from(prefix),
            selected_prefix: Arc::default(),
            lock_path: None,
        }
    }

    /// Returns `path` inside the literal prefix, unless only the encoded one has objects.
    async fn resolve_path(&self, path: &str) -> Result<Path> {
        let has_objects = async |prefix: &Path| {
            let listing = self.reader.list_with_delimiter(Some(prefix)).await?;
            anyhow::Ok(!listing.common_prefixes.is_empty() || !listing.objects.is_empty())
        };
        let select_prefix = || async {
            let (literal, encoded) = (&self.literal_prefix, &self.encoded_prefix);
            let is_encoded =
                literal != encoded && !has_objects(literal).await? && has_objects(encoded).await?;
            anyhow::Ok(if is_encoded { encoded } else { literal }.clone())
        };
        let prefix = self.selected_prefix.get_or_try_init(select_prefix).await?;
        Ok(prefix.parts().chain(Path::from(path).parts()).collect())
    }

    pub async fn write_object(&self, path: &str, bytes: Vec<u8>) -> Result<()> {
        self.write_parts(path, vec![bytes]).await
    }

    /// Writes the concatenation of `parts`, without copying them.
    pub async fn write_parts(&self, path: &str, parts: Vec<Vec<u8>>) -> Result<()> {
        let payload = PutPayload::from_iter(parts.into_iter().flat_map(PutPayload::from));
        self.writer
            .put(&self.resolve_path(path).await?, payload)
            .await
            .with_context(|| format!("cannot write {path} to the archive"))?;
        Ok(())
    }

    pub async fn read_object(&self, path: &str) -> Result<Vec<u8>> {
        let object = self
            .reader
            .get(&self.resolve_path(path).await?)
            .await
            .with_context(|| format!("cannot read {path} from the archive"))?;
        let size_bytes = object.meta.size;
        ensure!(
            size_bytes <= MAX_OBJECT_BYTES as u64,
            "{path} has {size_bytes} bytes; the limit is {MAX_OBJECT_BYTES}"
        );
        Ok(object.bytes().await?.into())
    }

    /// Returns the bytes `range` of an object, or fewer if it ends within them.
    pub async fn read_range(&self, path: &str, range: Range<u64>) -> Result<Vec<u8>> {
        let length = range.end - range.start;
        ensure!(
            length <= MAX_OBJECT_BYTES as u64,
            "a part of {path} has {length} bytes; the limit is {MAX_OBJECT_BYTES}"
        );
        if length == 0 {
            return Ok(Vec::new());
        }
        let bytes = (self
            .reader
            .get_range(&self.resolve_path(path).await?, range))
        .await;
        Ok((bytes.with_context(|| format!("cannot read {path} from the archive"))?).into())
    }

    /// Returns the names of the objects directly inside `directory`.
    pub async fn list_objects(&self, directory: &str) -> Result<Vec<String>> {
        let objects = self.list_object_sizes(directory).await?;
        Ok(objects.into_iter().map(|(name, _)| name).collect())
    }

    /// Like [`Self::list_objects`], with the size of each.
    pub async fn list_object_sizes(&self, directory: &str) -> Result<Vec<(String, u64)>> {
        let listing = self
            .reader
            .list_with_delimiter(Some(&self.resolve_path(directory).await?))
            .await?;
        Ok(listing
            .objects
            .iter()
            .filter_map(|object| Some((object.location.filename()?.to_owned(), object.size)))
            .collect())
    }

    /// Returns the names of the directories directly inside `directory`.
    pub async fn list_directories(&self, directory: &str) -> Result<Vec<String>> {
        let listing = self
            .reader
            .list_with_delimiter(Some(&self.resolve_path(directory).await?))
            .await?;
        Ok(listing
            .common_prefixes
            .iter()
            .filter_map(|path| path.filename().map(str::to_owned))
            .collect())
    }
}

/// Opens `prefix` inside `path`, which is `BUCKET` or `BUCKET/PREFIX`.
fn open_bucket(
    builder: AmazonS3Builder,
    path: &str,
    prefix: &str,
    retry_timeout: Duration,
) -> Result<Store> {
    // Without this check, object_store would ask the cloud metadata address for credentials.
    ensure!(
        builder
            .get_config_value(&AmazonS3ConfigKey::AccessKeyId)
            .is_some(),
        "AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set"
    );
    let (bucket, path) = path.split_once('/').unwrap_or((path, ""));
    get_tls_provider();
    let get_key = AmazonS3ConfigKey::Client;
    let builder = builder
        .with_bucket_name(bucket)
        // A bucket with Object Lock refuses a write without a checksum.
        .with_checksum_algorithm(Checksum::SHA256)
        .with_retry(RetryConfig {
            retry_timeout,
            ..Default::default()
        })
        .with_config(get_key(ClientConfigKey::Timeout), REQUEST_TIMEOUT);
    let reader = (builder.clone()).with_config(get_key(ClientConfigKey::ReadTimeout), READ_TIMEOUT);
    Ok(Store::new(
        Arc::new(reader.build()?),
        Arc::new(builder.build()?),
        &format!("{path}/{prefix}"),
    ))
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Read, Write};
    use std::net::TcpListener;

    use super::*;

    /// Answers one write of `abc` as a bucket with a default retention period does.
    fn serve_locked_bucket(listener: &TcpListener) {
        const CHECKSUM_HEADER: &str =
            "x-amz-checksum-sha256: ungWv48Bz+pBQUDeXa4iI7ADYaOWF3qctBD/YfIAFa0=";
        let (mut stream, _) = listener.accept().unwrap();
        let mut reader = BufReader::new(&stream);
        let lines = reader.by_ref().lines().map(Result::unwrap);
        let headers: Vec<String> = lines.take_while(|line| !line.is_empty()).collect();
        reader.read_exact(&mut [0; 3]).unwrap();
        let status = match headers.iter().any(|header| header == CHECKSUM_HEADER) {
            true => "200 OK",
            false => "400 Bad Request",
        };
        write!(
            stream,
            "HTTP/1.1 {status}\r\nETag: \"1\"\r\nContent-Length: 0\r\n\r\n"
        )
        .unwrap();
    }

    /// Opens a bucket whose server is `serve`.
    fn open_mock_bucket(serve: fn(&TcpListener)) -> Store {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let builder = AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_access_key_id("gateway")
            .with_secret_access_key("secret");
        std::thread::spawn(move || serve(&listener));
        open_bucket(builder, "basin/archive", "v1", RETRY_TIMEOUT).unwrap()
    }

    #[tokio::test]
    async fn a_bucket_with_object_lock_accepts_a_write() {
        let store = open_mock_bucket(serve_locked_bucket);
        store.write_object("object", b"abc".into()).await.unwrap();
    }

    #[tokio::test]
    async fn an_object_that_arrives_steadily_outlasts_the_read_timeout() {
        let store = open_mock_bucket(|listener| {
            let (mut stream, _) = listener.accept().unwrap();
            (BufReader::new(&stream).lines()).find(|line| line.as_ref().unwrap().is_empty());
            let headers = "ETag: \"1\"\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT";
            write!(
                stream,
                "HTTP/1.1 200 OK\r\n{headers}\r\nContent-Length: 32\r\n\r\n"
            )
            .unwrap();
            for _ in 0..32 {
                std::thread::sleep(Duration::from_secs(1));
                stream.write_all(b"x").unwrap();
            }
        });
        assert_eq!(store.read_object("object").await.unwrap(), [b'x'; 32]);
    }

    #[tokio::test]
    async fn a_prefix_is_literal_unless_only_its_encoded_form_has_objects() {
        const LITERAL: &str = "río ~#/v1/directory/object";
        const ENCODED: &str = "r%C3%ADo %7E%23/v1/directory/object";
        for (existing, expected) in [
            (&[][..], LITERAL),
            (&[ENCODED], ENCODED),
            (&[ENCODED, LITERAL], LITERAL),
        ] {
            let bucket = Arc::new(object_store::memory::InMemory::new());
            for path in existing {
                let path = Path::parse(path).unwrap();
                bucket.put(&path, "old".into()).await.unwrap();
            }
            let store = Store::new(bucket.clone(), bucket.clone(), "/río ~#//v1");
            let result = store.write_object("directory/object", b"new".into());
            result.await.unwrap();
            let object = bucket.get(&Path::parse(expected).unwrap()).await.unwrap();
            assert_eq!(object.bytes().await.unwrap(), "new", "{existing:?}");
        }
    }

    #[tokio::test]
    async fn a_conflict_that_stores_nothing_is_no_existing_object() {
        let store = open_mock_bucket(|listener| {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let lines = BufReader::new(&stream).lines().map(Result::unwrap);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let status = if head[0].starts_with("PUT") {
                    "409 Conflict"
                } else {
                    "404 Not Found"
                };
                let headers = "Content-Length: 0\r\nConnection: close";
                write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n").unwrap();
            }
        });
        assert!(store.create_object("object", Vec::new()).await.is_err());
    }

    #[tokio::test]
    async fn of_concurrent_replacements_of_one_content_exactly_one_succeeds() {
        let directory = tempfile::tempdir().unwrap();
        let open_directory =
            |prefix| Store::open(directory.path().to_str().unwrap(), prefix).unwrap();
        let bucket = Arc::new(object_store::memory::InMemory::new());
        for store in [
            open_directory(""),
            open_directory("v1"),
            Store::new(bucket.clone(), bucket, "v1"),
        ] {
            let mut expected = None;
            for round in 0..20 {
                let replace =
                    |it| store.replace_object("object", expected.clone(), vec![round, it]);
                let results = futures::future::try_join_all((0..4).map(replace))
                    .await
                    .unwrap();
                let winners = (0..4).filter(|it| results[usize::from(*it)]);
                expected = store.find_object("object").await.unwrap();
                assert_eq!(
                    Vec::from_iter(winners.map(|it| Some(vec![round, it]))),
                    [expected.clone()]
                );
            }
        }
    }

    #[tokio::test]
    async fn a_prefix_without_a_literal_form_stays_encoded() {
        let bucket = Arc::new(object_store::memory::InMemory::new());
        let store = Store::new(bucket.clone(), bucket, "./v1");
        let path = store.resolve_path("object").await.unwrap();
        assert_eq!(path.as_ref(), "%2E/v1/object");
    }
}
