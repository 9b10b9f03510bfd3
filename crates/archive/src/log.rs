//! The files of a public log: in an archive, or in a copy in a directory, a bucket or on a web server.

use std::io::Read;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use flate2::read::MultiGzDecoder;
use futures::future::BoxFuture;
use pastnet_evidence::Hash;
use pastnet_log::{
    HEAD_PATH, MAX_FILE_BYTES, SealSalter, SignedHead, Tile, TileCache, decode_heads,
    format_heads_path,
};
use reqwest::header::CONTENT_ENCODING;
use reqwest::{StatusCode, Url};

use crate::store::Store;
use crate::{Archive, get_tls_provider};

const LOG_DIRECTORY: &str = "log";
/// Outside [`LOG_DIRECTORY`], which is public.
const SALTER_PATH: &str = "log-salter";
/// The environment variable with the bearer token for a log's web server.
const TOKEN_VARIABLE: &str = "PASTNET_TOKEN";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(900);
const READ_TIMEOUT: Duration = Duration::from_secs(30);

/// A log's directory. A write is atomic, and durable once it returns. One that fails may have taken effect.
pub trait LogStore: Send + Sync {
    /// Returns `None` if there is no such file.
    fn read_file<'a>(&'a self, path: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>>;

    /// Stores `bytes` in place of any other file.
    fn write_file<'a>(&'a self, path: &'a str, bytes: Vec<u8>) -> BoxFuture<'a, Result<()>>;

    /// Returns false, and stores nothing, if the file exists.
    fn create_file<'a>(&'a self, path: &'a str, bytes: Vec<u8>) -> BoxFuture<'a, Result<bool>>;

    /// Returns false, and stores nothing, unless the file has the content `expected`, or is absent if that is `None`.
    fn replace_file<'a>(
        &'a self,
        path: &'a str,
        expected: Option<Vec<u8>>,
        bytes: Vec<u8>,
    ) -> BoxFuture<'a, Result<bool>>;
}

struct ObjectLogStore {
    store: Store,
    /// Empty, or a directory with a trailing slash.
    prefix: String,
}

impl LogStore for ObjectLogStore {
    fn read_file<'a>(&'a self, path: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        let path = format!("{}{path}", self.prefix);
        Box::pin(async move { self.store.find_object(&path).await })
    }

    fn write_file<'a>(&'a self, path: &'a str, bytes: Vec<u8>) -> BoxFuture<'a, Result<()>> {
        let path = format!("{}{path}", self.prefix);
        Box::pin(async move { self.store.write_object(&path, bytes).await })
    }

    fn create_file<'a>(&'a self, path: &'a str, bytes: Vec<u8>) -> BoxFuture<'a, Result<bool>> {
        let path = format!("{}{path}", self.prefix);
        Box::pin(async move { self.store.create_object(&path, bytes).await })
    }

    fn replace_file<'a>(
        &'a self,
        path: &'a str,
        expected: Option<Vec<u8>>,
        bytes: Vec<u8>,
    ) -> BoxFuture<'a, Result<bool>> {
        let path = format!("{}{path}", self.prefix);
        Box::pin(async move { self.store.replace_object(&path, expected, bytes).await })
    }
}

struct HttpLogStore {
    /// Without a trailing slash.
    prefix: String,
    token: Option<String>,
    http: reqwest::Client,
    /// Whether the server has returned a file. Amazon S3 answers 403 for an absent one, unless the client may list the bucket.
    is_authorized: AtomicBool,
}

impl HttpLogStore {
    async fn fetch_file(&self, path: &str) -> Result<Option<Vec<u8>>> {
        let mut request = self.http.get(format!("{}/{path}", self.prefix));
        if let Some(token) = &self.token {
            request = request.bearer_auth(token);
        }
        // The URL can hold a credential, so errors omit it.
        let response = request.send().await.map_err(reqwest::Error::without_url)?;
        match response.status() {
            StatusCode::OK => {
                self.is_authorized.store(true, Ordering::Relaxed);
                // `tlog-tiles` lets a server compress a file without negotiation.
                let encoding = response.headers().get(CONTENT_ENCODING);
                let is_compressed =
                    encoding.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"gzip"));
                let body = read_response_body(response, MAX_FILE_BYTES).await?;
                Ok(Some(if is_compressed {
                    decompress_file(&body)?
                } else {
                    body
                }))
            }
            StatusCode::NOT_FOUND => Ok(None),
            StatusCode::FORBIDDEN if self.is_authorized.load(Ordering::Relaxed) => Ok(None),
            status @ (StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN) => {
                bail!("the server answers {status}; a gateway needs its token in {TOKEN_VARIABLE}")
            }
            status => bail!("the server answers {status}"),
        }
    }
}

fn decompress_file(body: &[u8]) -> Result<Vec<u8>> {
    let mut file = Vec::new();
    (MultiGzDecoder::new(body).take(MAX_FILE_BYTES as u64 + 1))
        .read_to_end(&mut file)
        .context("the response is not valid gzip")?;
    ensure!(
        file.len() <= MAX_FILE_BYTES,
        "the decompressed response exceeds {MAX_FILE_BYTES} bytes"
    );
    Ok(file)
}

impl LogStore for HttpLogStore {
    fn read_file<'a>(&'a self, path: &'a str) -> BoxFuture<'a, Result<Option<Vec<u8>>>> {
        Box::pin(async move {
            (self.fetch_file(path).await).with_context(|| format!("cannot fetch the log's {path}"))
        })
    }

    fn write_file<'a>(&'a self, path: &'a str, _: Vec<u8>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move { bail!("cannot write {path} to a web server") })
    }

    fn create_file<'a>(&'a self, path: &'a str, _: Vec<u8>) -> BoxFuture<'a, Result<bool>> {
        Box::pin(async move { bail!("cannot write {path} to a web server") })
    }

    fn replace_file<'a>(
        &'a self,
        path: &'a str,
        _: Option<Vec<u8>>,
        bytes: Vec<u8>,
    ) -> BoxFuture<'a, Result<bool>> {
        self.create_file(path, bytes)
    }
}

/// Returns the body of `response`. Fails as soon as it exceeds `max_bytes`.
pub async fn read_response_body(
    mut response: reqwest::Response,
    max_bytes: usize,
) -> Result<Vec<u8>> {
    let mut body = Vec::new();
    while let Some(chunk) = (response.chunk().await).map_err(reqwest::Error::without_url)? {
        body.extend_from_slice(&chunk);
        ensure!(
            body.len() <= max_bytes,
            "the response exceeds {max_bytes} bytes"
        );
    }
    Ok(body)
}

/// Reads a log, and checks no signature or hash. Its methods need a tokio runtime. A file that is
/// missing or malformed gives a [`pastnet_log::Error`], unlike a failure of the storage.
#[derive(Clone)]
pub struct LogReader(Arc<dyn LogStore>);

impl LogReader {
    pub fn new(store: Arc<dyn LogStore>) -> Self {
        Self(store)
    }

    /// Opens the log whose tree head is `LOCATION/checkpoint`: a directory, `s3://BUCKET/PREFIX` or an
    /// HTTP URL. A web server gets the bearer token in `PASTNET_TOKEN`, if that is set.
    pub fn open(location: &str) -> Result<Self> {
        let scheme = location.split_once("://").map(|parts| parts.0);
        if !matches!(scheme, Some("http" | "https")) {
            let store = (Store::open(location, ""))
                .with_context(|| format!("cannot open the log {location:?}"))?;
            let prefix = String::new();
            return Ok(Self(Arc::new(ObjectLogStore { store, prefix })));
        }
        let url = Url::parse(location).context("the log's URL is malformed")?;
        get_tls_provider();
        let builder = reqwest::Client::builder().timeout(REQUEST_TIMEOUT);
        Ok(Self(Arc::new(HttpLogStore {
            prefix: url.as_str().trim_end_matches('/').to_owned(),
            token: (std::env::var(TOKEN_VARIABLE).ok()).map(|token| token.trim().to_owned()),
            http: builder.read_timeout(READ_TIMEOUT).build()?,
            is_authorized: false.into(),
        })))
    }

    pub fn get_store(&self) -> &dyn LogStore {
        &*self.0
    }

    /// Returns the file at `path` inside the log's directory, or `None` if there is none.
    pub async fn read_file(&self, path: &str) -> Result<Option<Vec<u8>>> {
        self.0.read_file(path).await
    }

    /// Returns the latest published tree head, or `None` if the log has not started.
    pub async fn read_head(&self) -> Result<Option<SignedHead>> {
        let note = self.read_file(HEAD_PATH).await?;
        Ok(note.map(SignedHead::parse).transpose()?)
    }

    /// Returns the cosigned tree heads whose last entry is in the bundle `index`, by ascending size.
    pub async fn read_past_heads(&self, index: u64) -> Result<Vec<SignedHead>> {
        let file = self.read_file(&format_heads_path(index)).await?;
        Ok(decode_heads(&file.unwrap_or_default())?)
    }

    /// Returns the file of `tile`, or that of the full tile if a partial one has been deleted.
    pub async fn read_tile(&self, tile: Tile) -> Result<Vec<u8>> {
        let path = tile.format_path();
        let file = match self.read_file(&path).await? {
            None if !tile.is_full() => self.read_file(&tile.to_full().format_path()).await?,
            file => file,
        };
        Ok(file.ok_or(pastnet_log::Error::MissingFile { path })?)
    }

    /// Returns the result of `compute`, for which it reads the tiles that `cache` lacks.
    pub async fn compute_from_tiles<T>(
        &self,
        cache: &mut TileCache,
        compute: impl Fn(&TileCache) -> Result<T, Tile>,
    ) -> Result<T> {
        loop {
            match compute(cache) {
                Ok(result) => return Ok(result),
                Err(tile) => cache.insert_tile(tile, &self.read_tile(tile).await?)?,
            }
        }
    }

    /// Returns the proof that the tree of `size` entries, whose tiles the log has, extends that of `old_size`.
    pub async fn prove_consistency(&self, old_size: u64, size: u64) -> Result<Vec<Hash>> {
        let prove = |cache: &TileCache| cache.prove_consistency(old_size, size);
        (self.compute_from_tiles(&mut TileCache::new(size), prove)).await
    }
}

impl Archive {
    /// Returns the archive's public log, which may not have started.
    pub fn get_log(&self) -> LogReader {
        LogReader(Arc::new(ObjectLogStore {
            store: self.store.clone(),
            prefix: format!("{LOG_DIRECTORY}/"),
        }))
    }

    /// Returns the secret that opens the log's seal entries, or `None` if the log has not started.
    pub async fn read_seal_salter(&self) -> Result<Option<SealSalter>> {
        let bytes = self.read_object(SALTER_PATH).await?;
        Ok((bytes.and_then(|bytes| bytes.try_into().ok())).map(SealSalter))
    }

    /// Stores `salter`, unless the archive has it.
    pub async fn save_seal_salter(&self, salter: SealSalter) -> Result<()> {
        if self.read_seal_salter().await? != Some(salter) {
            self.write_object(SALTER_PATH, salter.0.into()).await?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader, Write};
    use std::net::TcpListener;

    use flate2::write::GzEncoder;

    use super::*;

    /// Serves `/N` as `N` zeros in gzip, and answers 403 for any other path.
    fn open_mock_log() -> LogReader {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let lines = BufReader::new(&stream).lines().map(Result::unwrap);
                let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
                let length = head[0].split(['/', ' ']).nth(2).unwrap().parse().ok();
                let mut encoder = GzEncoder::new(Vec::new(), flate2::Compression::fast());
                encoder.write_all(&vec![0; length.unwrap_or(0)]).unwrap();
                let status = length.map_or("403 Forbidden", |_| "200 OK");
                let headers = "Content-Encoding: gzip\r\nConnection: close";
                write!(stream, "HTTP/1.1 {status}\r\n{headers}\r\n\r\n").unwrap();
                stream.write_all(&encoder.finish().unwrap()).unwrap();
            }
        });
        LogReader::open(&url).unwrap()
    }

    #[tokio::test]
    async fn a_web_server_may_compress_files_and_forbid_absent_ones() {
        let log = open_mock_log();
        let error = log.read_file("absent").await.unwrap_err();
        assert!(format!("{error:#}").contains(TOKEN_VARIABLE));
        assert_eq!(log.read_file("3").await.unwrap(), Some(vec![0; 3]));
        assert_eq!(log.read_file("absent").await.unwrap(), None);
        let oversized_path = (MAX_FILE_BYTES + 1).to_string();
        assert!(log.read_file(&oversized_path).await.is_err());
    }
}
