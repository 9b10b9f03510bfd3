//! The optional `gateway.toml` in the deployment's gateway directory.

use std::fs;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pastnet_log::{KeyKind, VerifierKey};
use pastnet_log_io::{CosignerClient, HttpTransport};
use serde::Deserialize;

/// The name of the configuration file in the gateway directory.
pub const CONFIG_FILE_NAME: &str = "gateway.toml";

/// Keeps a tree head within the signatures that its readers accept.
const MAX_COSIGNER_COUNT: usize = 32;

/// The gateway's settings. Relative paths in the file start at the file's directory.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Replaces the address in `deployment.toml`. It is not a setting of the file.
    #[serde(skip)]
    pub listen: Option<SocketAddr>,
    /// The numbers of the cells to follow, serve and archive. The default is all.
    #[serde(default)]
    pub cells: Vec<u16>,
    /// A PEM certificate chain.
    pub tls_certificate: Option<PathBuf>,
    /// The PEM private key of `tls_certificate`.
    pub tls_key: Option<PathBuf>,
    /// A file with one access token per line.
    pub tokens_file: Option<PathBuf>,
    /// The web origins whose pages may read responses, such as `https://maps.example`, or `*` for any.
    #[serde(default)]
    pub cors_origins: Vec<String>,
    /// A directory, `s3://BUCKET/PREFIX`, or `none`. The default is `archive` in the gateway directory.
    pub archive: Option<String>,
    #[serde(default)]
    pub timestamp_authorities: Vec<TimestampAuthority>,
    #[serde(default)]
    pub cosigners: Vec<Cosigner>,
}

/// A server of the `tlog-witness` protocol that cosigns the public log.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cosigner {
    /// Its verifier key, `NAME+ID+BASE64`.
    pub key: String,
    /// Without `/add-checkpoint`.
    pub url: String,
}

/// An RFC 3161 server that timestamps the seals.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TimestampAuthority {
    /// Part of the tokens' file names.
    pub name: String,
    pub url: String,
    /// The PEM root certificates that its tokens must chain to.
    pub root_certificates: PathBuf,
}

impl Config {
    /// The value of `archive` that disables the archive.
    pub const NO_ARCHIVE: &str = "none";
    /// The archive's path in the gateway directory, unless `archive` is set.
    pub const DEFAULT_ARCHIVE: &str = "archive";

    /// Reads the file in `directory`, or returns the defaults if there is none.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(CONFIG_FILE_NAME);
        let mut config: Self = match fs::read_to_string(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Self::default(),
            text => (text
                .map_err(anyhow::Error::from)
                .and_then(|text| Ok(toml::from_str(&text)?)))
            .with_context(|| format!("cannot load {}", path.display()))?,
        };
        let files = [
            &mut config.tls_certificate,
            &mut config.tls_key,
            &mut config.tokens_file,
        ]
        .into_iter()
        .flatten();
        for file in files.chain(
            config
                .timestamp_authorities
                .iter_mut()
                .map(|authority| &mut authority.root_certificates),
        ) {
            *file = directory.join(&*file);
        }
        let archive = config
            .archive
            .get_or_insert_with(|| Self::DEFAULT_ARCHIVE.into());
        if archive != Self::NO_ARCHIVE && !archive.contains("://") {
            *archive = directory.join(&*archive).display().to_string();
        }
        Ok(config)
    }

    /// Returns the archive's location, or `None` if the archive is disabled.
    pub fn get_archive_location(&self) -> Option<&str> {
        self.archive
            .as_deref()
            .filter(|location| *location != Self::NO_ARCHIVE)
    }

    /// Returns the keys of `cosigners`. Fails if one is malformed or repeated.
    pub fn list_cosigner_keys(&self) -> Result<Vec<VerifierKey>> {
        let (mut keys, count) = (Vec::<VerifierKey>::new(), self.cosigners.len());
        ensure!(
            count <= MAX_COSIGNER_COUNT,
            "there are {count} cosigners; the limit is {MAX_COSIGNER_COUNT}"
        );
        for (number, cosigner) in (1..).zip(&self.cosigners) {
            let key = VerifierKey::parse(cosigner.key.trim(), KeyKind::Cosigner)
                .with_context(|| format!("cannot load cosigner {number}"))?;
            let name = key.get_name();
            ensure!(
                !(keys.iter()).any(|other| other.is_duplicate(&key) || other.get_name() == name),
                "the name or key of cosigner {name:?} is repeated"
            );
            keys.push(key);
        }
        Ok(keys)
    }

    pub(crate) fn create_cosigner_clients(&self) -> Result<Vec<CosignerClient>> {
        let create_client = |(key, cosigner): (VerifierKey, &Cosigner)| {
            let transport = HttpTransport::new(&cosigner.url)
                .with_context(|| format!("cannot load cosigner {:?}", key.get_name()))?;
            Ok(CosignerClient::new(key, Box::new(transport)))
        };
        let keys = self.list_cosigner_keys()?.into_iter();
        keys.zip(&self.cosigners).map(create_client).collect()
    }

    /// Refuses settings that contradict each other or would expose the data on `address`.
    pub(crate) fn validate(&self, address: SocketAddr, has_issued_tokens: bool) -> Result<()> {
        ensure!(
            self.tls_certificate.is_some() == self.tls_key.is_some(),
            "tls_certificate and tls_key must be set together"
        );
        ensure!(
            address.ip().is_loopback()
                || (self.tls_key.is_some() && (has_issued_tokens || self.tokens_file.is_some())),
            "the listen address {address} is not loopback, so tls_certificate, tls_key and a token are required; run `pastnet token issue` or set tokens_file"
        );
        ensure!(
            self.timestamp_authorities.is_empty() || self.get_archive_location().is_some(),
            "timestamp_authorities need an archive to store their tokens"
        );
        ensure!(
            self.cosigners.is_empty() || self.get_archive_location().is_some(),
            "cosigners need an archive to store the log"
        );
        for origin in self.cors_origins.iter().filter(|origin| *origin != "*") {
            ensure!(
                reqwest::Url::parse(origin)
                    .is_ok_and(|url| url.origin().ascii_serialization() == *origin),
                "cors_origins has {origin:?}; expected \"*\" or an origin without a path, such as \"https://maps.example\""
            );
        }
        for (index, TimestampAuthority { name, .. }) in
            self.timestamp_authorities.iter().enumerate()
        {
            let is_valid = (1..=64).contains(&name.len())
                && name
                    .bytes()
                    .all(|byte| byte.is_ascii_alphanumeric() || b"-_".contains(&byte));
            ensure!(
                is_valid,
                "the authority name is {name:?}; expected 1 to 64 ASCII letters, digits, - or _"
            );
            ensure!(
                self.timestamp_authorities[..index]
                    .iter()
                    .all(|other| other.name != *name),
                "the authority name {name:?} is repeated"
            );
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn validate_text(text: &str, address: &str) -> Result<()> {
        toml::from_str::<Config>(text)?.validate(address.parse()?, false)
    }

    #[test]
    fn a_non_loopback_address_requires_tls_and_tokens() {
        let (tls, tokens) = (
            "tls_certificate = 'c'\ntls_key = 'k'\n",
            "tokens_file = 't'\n",
        );
        assert!(validate_text("", "127.0.0.1:1").is_ok());
        assert!(validate_text("", "[::1]:1").is_ok());
        for text in ["", tls, tokens] {
            assert!(
                validate_text(text, "0.0.0.0:1")
                    .unwrap_err()
                    .to_string()
                    .contains("not loopback")
            );
        }
        assert!(validate_text(&format!("{tls}{tokens}"), "0.0.0.0:1").is_ok());
    }

    #[test]
    fn defaults_have_a_local_archive_and_no_authority() {
        let directory = tempfile::tempdir().unwrap();
        let config = Config::load(directory.path()).unwrap();
        assert_eq!(
            config.get_archive_location(),
            directory.path().join("archive").to_str()
        );
        assert!(config.timestamp_authorities.is_empty());
    }

    #[test]
    fn a_misspelled_setting_is_an_error() {
        assert!(
            validate_text("token_file = 't'", "127.0.0.1:1")
                .unwrap_err()
                .to_string()
                .contains("token_file")
        );
    }
}
