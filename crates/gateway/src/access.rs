//! Who may send requests.

use std::fs;
use std::net::IpAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use axum::http::uri::Authority;
use axum::http::{HeaderMap, StatusCode, header};
use base64::prelude::{BASE64_STANDARD, Engine};
use sha2::{Digest, Sha256};
use subtle::{Choice, ConstantTimeEq};
use zeroize::Zeroizing;

use crate::error::ApiError;
use crate::peer::Peer;

const MIN_TOKEN_LENGTH: usize = 32;

pub enum AccessPolicy {
    /// The programs of the local user with this id. The `Host` header must name a loopback address,
    /// which defeats DNS rebinding in that user's browser.
    Owner(u32),
    /// Clients that present a token with one of these SHA-256 digests.
    Tokens(Vec<[u8; 32]>),
}

impl AccessPolicy {
    /// Reads one token per line. Blank lines and lines that start with `#` are ignored.
    pub fn load_tokens(path: &Path) -> Result<Self> {
        let text = read_secret_file(path)?;
        Self::parse_tokens(&text)
            .with_context(|| format!("tokens_file {} is invalid", path.display()))
    }

    fn parse_tokens(text: &str) -> Result<Self> {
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
        Ok(Self::Tokens(digests))
    }

    pub fn check_request(&self, headers: &HeaderMap, peer: Option<&Peer>) -> Result<(), ApiError> {
        let forbid = |code, message| Err(ApiError::new(StatusCode::FORBIDDEN, code, message));
        let is_loopback =
            get_authority(headers).is_some_and(|authority| is_loopback_host(authority.host()));
        match self {
            Self::Owner(_) if !is_loopback => forbid(
                "forbidden_host",
                "the Host header must be localhost or a loopback address unless tokens_file is set",
            ),
            Self::Owner(owner) if peer.and_then(Peer::get_user_id) == Some(*owner) => Ok(()),
            Self::Owner(_) => forbid(
                "forbidden_user",
                "without tokens_file, the gateway serves only the user who runs it; other users need a token",
            ),
            Self::Tokens(digests) => {
                let presented = Sha256::digest(extract_token(headers).unwrap_or_default());
                let is_known = digests.iter().fold(Choice::from(0), |is_known, digest| {
                    is_known | digest.ct_eq(&presented)
                });
                let message = "expected a token as `Authorization: Bearer TOKEN` or as the HTTP Basic password";
                bool::from(is_known)
                    .then_some(())
                    .ok_or_else(|| ApiError::new(StatusCode::UNAUTHORIZED, "unauthorized", message))
            }
        }
    }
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
        let policy = AccessPolicy::parse_tokens(&format!("# analysts\r\n\r\n{TOKEN}\r\n")).unwrap();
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
        let policy = AccessPolicy::Owner(geteuid().as_raw() ^ 1);
        assert!(!is_allowed(&policy, header::HOST, "localhost"));
    }

    #[test]
    fn short_tokens_and_empty_files_are_refused() {
        assert!(
            AccessPolicy::parse_tokens("\nshort")
                .err()
                .unwrap()
                .to_string()
                .contains("line 2")
        );
        assert!(AccessPolicy::parse_tokens("# none").is_err());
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
                is_allowed(&AccessPolicy::Owner(geteuid().as_raw()), header::HOST, host),
                expected,
                "{host}"
            );
        }
    }
}
