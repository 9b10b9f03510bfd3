//! TLS 1.3 configuration with pinned raw public keys.

use std::fmt;
use std::sync::Arc;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};
use zeroize::Zeroizing;

use crate::PublicKey;

/// The ALPN identifier, which versions the framing.
const PROTOCOL_NAME: &[u8] = b"pastnet/3";
/// The DER that precedes an Ed25519 seed in a PKCS #8 document (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";
/// The DER that precedes an Ed25519 key in a SubjectPublicKeyInfo (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// The Ed25519 key pair with which a station or a reader authenticates.
#[derive(Clone)]
pub struct TransportKey {
    certified_key: Arc<CertifiedKey>,
    provider: Arc<CryptoProvider>,
    public_key: PublicKey,
}

impl TransportKey {
    /// Derives the key pair from an RFC 8032 private key.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let document = Zeroizing::new([PRIVATE_KEY_PREFIX, seed].concat());
        let signing_key = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from(&document[..]))
            .expect("every 32-byte seed is an Ed25519 private key");
        let encoded_key = signing_key
            .public_key()
            .expect("Ed25519 has a public key")
            .to_vec();
        Self {
            public_key: parse_public_key(&encoded_key).expect("the key is an Ed25519 key"),
            certified_key: Arc::new(CertifiedKey::new(vec![encoded_key.into()], signing_key)),
            provider: Arc::new(create_provider()),
        }
    }

    /// The key to publish in the registry.
    pub fn public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Builds a client configuration that accepts only `expected_key`.
    pub(crate) fn build_client_config(&self, expected_key: PublicKey) -> Arc<ClientConfig> {
        let resolver = AlwaysResolvesClientRawPublicKeys::new(self.certified_key.clone());
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .dangerous()
            .with_custom_certificate_verifier(self.build_verifier(move |key| *key == expected_key))
            .with_client_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
        config.resumption = Resumption::disabled();
        Arc::new(config)
    }

    /// Builds a server configuration. Resumption is off, so every handshake calls `is_accepted`.
    pub(crate) fn build_server_config(
        &self,
        is_accepted: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    ) -> Arc<ServerConfig> {
        let resolver = AlwaysResolvesServerRawPublicKeys::new(self.certified_key.clone());
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .expect("the provider supports TLS 1.3")
            .with_client_cert_verifier(self.build_verifier(is_accepted))
            .with_cert_resolver(Arc::new(resolver));
        config.alpn_protocols = vec![PROTOCOL_NAME.to_vec()];
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Arc::new(config)
    }

    fn build_verifier(
        &self,
        is_accepted: impl Fn(&PublicKey) -> bool + Send + Sync + 'static,
    ) -> Arc<PinnedKeyVerifier> {
        Arc::new(PinnedKeyVerifier {
            is_accepted: Box::new(is_accepted),
            provider: self.provider.clone(),
        })
    }
}

impl fmt::Debug for TransportKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("TransportKey")
            .field("public_key", &self.public_key)
            .finish_non_exhaustive()
    }
}

/// Returns the default algorithms with X25519 as the only key exchange. If P-384 is listed at all,
/// a handshake computes its key share, which takes several times as long as the rest.
fn create_provider() -> CryptoProvider {
    #[allow(
        deprecated,
        reason = "deprecated only for lacking a post-quantum key exchange"
    )]
    let mut provider = ring::default_provider();
    provider
        .kx_groups
        .retain(|group| group.name() == rustls::NamedGroup::X25519);
    provider
}

/// Extracts the key from an Ed25519 SubjectPublicKeyInfo.
pub(crate) fn parse_public_key(encoded_key: &[u8]) -> Option<PublicKey> {
    encoded_key.strip_prefix(PUBLIC_KEY_PREFIX)?.try_into().ok()
}

/// Accepts a remote party that proves possession of an accepted key. It ignores names and the
/// clock, so a station with a wrong clock can still reach its peers.
struct PinnedKeyVerifier {
    is_accepted: Box<dyn Fn(&PublicKey) -> bool + Send + Sync>,
    provider: Arc<CryptoProvider>,
}

impl PinnedKeyVerifier {
    fn check_key(&self, encoded_key: &[u8]) -> Result<(), Error> {
        match parse_public_key(encoded_key) {
            Some(key) if (self.is_accepted)(&key) => Ok(()),
            _ => Err(CertificateError::ApplicationVerificationFailure.into()),
        }
    }
}

impl fmt::Debug for PinnedKeyVerifier {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("PinnedKeyVerifier")
    }
}

/// The methods that rustls declares identically in its client and server verifier traits.
macro_rules! implement_signature_checks {
    () => {
        fn verify_tls12_signature(
            &self,
            _message: &[u8],
            _encoded_key: &CertificateDer<'_>,
            _signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            encoded_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &self.provider.signature_verification_algorithms;
            let encoded_key = encoded_key.as_ref().into();
            verify_tls13_signature_with_raw_key(message, &encoded_key, signature, algorithms)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _server_name: &ServerName<'_>,
        _ocsp_response: &[u8],
        _now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(encoded_key)
            .map(|()| ServerCertVerified::assertion())
    }

    implement_signature_checks!();
}

impl ClientCertVerifier for PinnedKeyVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _intermediates: &[CertificateDer<'_>],
        _now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(encoded_key)
            .map(|()| ClientCertVerified::assertion())
    }

    implement_signature_checks!();
}
