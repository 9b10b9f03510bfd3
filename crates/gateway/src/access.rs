//! Who may send requests.

use std::collections::HashMap;
use std::fs;
use std::io::ErrorKind;
use std::net::IpAddr;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard};

use anyhow::{Context, Result, ensure};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use pastnet_deployment::time::get_wall_time_ms;
use sha2::{Digest, Sha256};
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

use crate::error::{ApiError, ApiResult};
use crate::peer::Peer;
use crate::scope::Scope;
use crate::tokens::{IssuedToken, TokenFile};

const MIN_TOKEN_LENGTH: usize = 32;

type TokenDigest = [u8; 32];

/// Once a token exists, every client needs one. Until then the gateway serves the programs of the local
/// user `owner`, whose `Host` header must name a loopback address. That defeats DNS rebinding in a browser.
pub struct AccessPolicy {
    owner: u32,
    /// Of `tokens_file`. They read everything.
    static_digests: Vec<TokenDigest>,
    file: TokenFile,
    issued: Mutex<IssuedTokens>,
}

/// The content of a [`TokenFile`].
#[derive(Default)]
struct IssuedTokens {
    /// The inode, the size and the change time of the file, or `None` if it does not exist.
    version: Option<(u64, u64, i64, i64)>,
    /// Empty if the file is unreadable. A lookup's time depends only on the digest, which discloses no token.
    tokens: HashMap<TokenDigest, (IssuedToken, Arc<Scope>)>,
}

/// The permission of one request.
pub struct Grant {
    pub scope: Arc<Scope>,
    /// Of an issued token, which can end.
    digest: Option<TokenDigest>,
}

impl AccessPolicy {
    /// `tokens_file` has one token per line. Blank lines and lines that start with `#` are ignored.
    pub fn load(owner: u32, tokens_file: Option<&Path>, file: TokenFile) -> Result<Self> {
        let load_digests = |path: &Path| {
            parse_tokens(&read_secret_file(path)?)
                .with_context(|| format!("tokens_file {} is invalid", path.display()))
        };
        file.list_tokens()?;
        Ok(Self {
            owner,
            static_digests: tokens_file.map_or(Ok(Vec::new()), load_digests)?,
            file,
            issued: Mutex::default(),
        })
    }

    /// Returns the issued tokens as the file has them now.
    fn lock_issued_tokens(&self) -> MutexGuard<'_, IssuedTokens> {
        let mut issued = self.issued.lock().expect("no panic occurs under this lock");
        let version = match fs::metadata(self.file.get_path()) {
            Ok(it) => Some((it.ino(), it.size(), it.ctime(), it.ctime_nsec())),
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            Err(_) => Some(Default::default()),
        };
        if issued.version != version {
            let result = self.file.list_tokens();
            if let Err(error) = &result {
                tracing::warn!("every issued token is refused: {error:#}");
            }
            // The next request repeats a read that has failed.
            issued.version = if result.is_ok() {
                version
            } else {
                Some((0, 0, 0, -1))
            };
            let create_entry = |it: IssuedToken| (it.sha256, (it.clone(), Arc::new(it.scope)));
            issued.tokens = result
                .unwrap_or_default()
                .into_iter()
                .map(create_entry)
                .collect();
        }
        issued
    }

    pub fn has_issued_tokens(&self) -> bool {
        self.lock_issued_tokens().version.is_some()
    }

    fn find_scope(&self, digest: &TokenDigest) -> Option<Arc<Scope>> {
        let issued = self.lock_issued_tokens();
        let (token, scope) = issued.tokens.get(digest)?;
        token.is_valid(get_wall_time_ms()).then(|| scope.clone())
    }

    /// Fails if the token of `grant` has expired or has been revoked since the request.
    pub fn check_grant(&self, grant: &Grant) -> ApiResult<()> {
        match grant.digest {
            Some(digest) if self.find_scope(&digest).is_none() => Err(create_token_error()),
            _ => Ok(()),
        }
    }

    pub fn check_request(&self, headers: &HeaderMap, peer: Option<&Peer>) -> ApiResult<Grant> {
        let unlimited = Grant {
            scope: Arc::default(),
            digest: None,
        };
        // A token that this gateway does not know can be a limited or a revoked one.
        let has_credentials = headers.contains_key(header::AUTHORIZATION);
        if !has_credentials && self.static_digests.is_empty() && !self.has_issued_tokens() {
            return self.check_owner(headers, peer).map(|()| unlimited);
        }
        let digest: TokenDigest = Sha256::digest(extract_token(headers).unwrap_or_default()).into();
        if let Some(scope) = self.find_scope(&digest) {
            let digest = Some(digest);
            return Ok(Grant { scope, digest });
        }
        let is_static = (self.static_digests.iter()).fold(Choice::from(0), |is_known, known| {
            is_known | known.ct_eq(&digest)
        });
        bool::from(is_static)
            .then_some(unlimited)
            .ok_or_else(create_token_error)
    }

    fn check_owner(&self, headers: &HeaderMap, peer: Option<&Peer>) -> ApiResult<()> {
        let forbid = |code, message| Err(ApiError::new(StatusCode::FORBIDDEN, code, message));
        if !get_authority(headers).is_some_and(|authority| is_loopback_host(authority.host())) {
            forbid(
                "forbidden_host",
                "the Host header must be localhost or a loopback address unless the gateway has tokens",
            )
        } else if peer.and_then(Peer::get_user_id) != Some(self.owner) {
            forbid(
                "forbidden_user",
                "without tokens, the gateway serves only the user who runs it; other users need `pastnet token issue`",
            )
        } else {
            Ok(())
        }
    }
}

fn create_token_error() -> ApiError {
    let message =
        "expected a valid token as `Authorization: Bearer TOKEN` or as the HTTP Basic password";
    ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message)
}

fn parse_tokens(text: &str) -> Result<Vec<TokenDigest>> {
    let mut digests = Vec::new();
    for (line_number, token) in (1..).zip(text.lines().map(str::trim)) {
        if !token.is_empty() && !token.starts_with('#') {
            ensure!(
                token.len() >= MIN_TOKEN_LENGTH
                    && token.bytes().all(|byte| byte.is_ascii_graphic()),
                "line {line_number} must have at least {MIN_TOKEN_LENGTH} printable ASCII characters and no space"
            );
            digests.push(Sha256::digest(token).into());
        }
    }
    ensure!(!digests.is_empty(), "it has no token");
    Ok(digests)
}

/// Reads a text file that only its owner can access.
pub fn read_secret_file(path: &Path) -> Result<Zeroizing<String>> {
    let describe_failure = || format!("cannot read {}", path.display());
    let mode = fs::metadata(path)
        .with_context(describe_failure)?
        .permissions()
        .mode()
        & 0o777;
    ensure!(
        mode & 0o077 == 0,
        "{} has mode {mode:04o}; expected 0600",
        path.display()
    );
    Ok(Zeroizing::new(
        fs::read_to_string(path).with_context(describe_failure)?,
    ))
}

/// Returns the parsed `Host` header.
pub fn get_authority(headers: &HeaderMap) -> Option<Authority> {
    headers.get(header::HOST)?.to_str().ok()?.parse().ok()
}

fn is_loopback_host(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost")
        || host
            .trim_matches(['[', ']'])
            .parse()
            .is_ok_and(|address: IpAddr| address.is_loopback())
}

fn extract_token(headers: &HeaderMap) -> Option<Vec<u8>> {
    let (scheme, credentials) = headers
        .get(header::AUTHORIZATION)?
        .to_str()
        .ok()?
        .split_once(' ')?;
    match scheme.to_ascii_lowercase().as_str() {
        "bearer" => Some(credentials.trim().into()),
        "basic" => Some(
            BASE64_STANDARD
                .decode(credentials.trim())
                .ok()?
                .splitn(2, |byte| *byte == b':')
                .nth(1)?
                .into(),
        ),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use rustix::process::geteuid;

    use super::*;

    const TOKEN: &str = "0123456789abcdef0123456789abcdef";

    fn create_policy(owner: u32) -> AccessPolicy {
        AccessPolicy::load(
            owner,
            None,
            TokenFile::new(tempfile::tempdir().unwrap().path()),
        )
        .unwrap()
    }

    #[test]
    fn damaged_token_file_admits_nobody() {
        let directory = tempfile::tempdir().unwrap();
        let (file, owner) = (TokenFile::new(directory.path()), geteuid().as_raw());
        let policy = AccessPolicy::load(owner, None, TokenFile::new(directory.path())).unwrap();
        assert!(is_allowed(&policy, header::HOST, "localhost"));
        let token = file.issue_token("all", Scope::default(), None, 0).unwrap();
        let list_results = || {
            [
                is_allowed(&policy, header::HOST, "localhost"),
                is_allowed(
                    &policy,
                    header::AUTHORIZATION,
                    &format!("Bearer {}", *token),
                ),
            ]
        };
        assert_eq!(list_results(), [false, true]);
        let bytes = fs::read(file.get_path()).unwrap();
        fs::write(file.get_path(), &bytes[1..]).unwrap();
        assert_eq!(list_results(), [false, false]);
        fs::write(file.get_path(), bytes).unwrap();
        assert_eq!(list_results(), [false, true]);
    }

    fn is_allowed(policy: &AccessPolicy, name: header::HeaderName, value: &str) -> bool {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let peer = Peer::new(client.local_addr().unwrap(), client.peer_addr().unwrap());
        policy
            .check_request(
                &HeaderMap::from_iter([(name, value.parse().unwrap())]),
                Some(&peer),
            )
            .is_ok()
    }

    #[test]
    fn tokens_are_accepted_as_bearer_or_basic_password() {
        let policy = AccessPolicy {
            static_digests: parse_tokens(&format!("# analysts\r\n\r\n{TOKEN}\r\n")).unwrap(),
            ..create_policy(0)
        };
        let encode_basic = |text: String| format!("Basic {}", BASE64_STANDARD.encode(text));
        for value in [
            format!("Bearer {TOKEN}"),
            encode_basic(format!("anyone:{TOKEN}")),
        ] {
            assert!(
                is_allowed(&policy, header::AUTHORIZATION, &value),
                "{value}"
            );
        }
        for value in [
            format!("Bearer {TOKEN}0"),
            "Bearer ".into(),
            TOKEN.into(),
            encode_basic(format!("{TOKEN}:")),
        ] {
            assert!(
                !is_allowed(&policy, header::AUTHORIZATION, &value),
                "{value}"
            );
        }
        assert!(!is_allowed(&policy, header::HOST, "localhost"));
    }

    #[test]
    fn without_tokens_another_user_is_refused() {
        let policy = create_policy(geteuid().as_raw() ^ 1);
        assert!(!is_allowed(&policy, header::HOST, "localhost"));
    }

    #[test]
    fn short_tokens_and_empty_files_are_refused() {
        assert!(
            parse_tokens("\nshort")
                .err()
                .unwrap()
                .to_string()
                .contains("line 2")
        );
        assert!(parse_tokens("# none").is_err());
    }

    #[test]
    fn without_tokens_only_loopback_host_headers_are_accepted() {
        for (host, expected) in [
            ("localhost:80", true),
            ("127.0.0.1:8", true),
            ("[::1]:8", true),
            ("localhost.example", false),
        ] {
            assert_eq!(
                is_allowed(&create_policy(geteuid().as_raw()), header::HOST, host),
                expected,
                "{host}"
            );
        }
    }
}
