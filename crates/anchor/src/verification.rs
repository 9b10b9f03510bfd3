//! Verification of a token's CMS signature (RFC 5652 section 5.6) and certificate chain.

use std::time::Duration;

use cms::cert::x509::attr::Attributes;
use cms::cert::x509::ext::pkix::ExtendedKeyUsage;
use der::asn1::{ObjectIdentifier, OctetString};
use der::oid::db::rfc5280::ID_KP_TIME_STAMPING;
use der::oid::db::rfc5911::{ID_CONTENT_TYPE, ID_MESSAGE_DIGEST};
use der::oid::db::rfc5912 as oid;
use der::{Any, Encode};
use rustls_pki_types::pem::PemObject;
use rustls_pki_types::{CertificateDer, SignatureVerificationAlgorithm, TrustAnchor, UnixTime};
use sha2::{Digest, Sha256, Sha384, Sha512};
use webpki::ring as algorithm;

use crate::asn1::ID_TST_INFO;
use crate::{AnchorError, Token};

/// The root certificates of the timestamp authorities that a verifier trusts.
#[derive(Clone, Debug, Default)]
pub struct TrustedRoots(Vec<TrustAnchor<'static>>);

impl TrustedRoots {
    /// Parses one or more PEM certificates.
    pub fn from_pem(pem: &[u8]) -> Result<Self, AnchorError> {
        let mut anchors = Vec::new();
        for certificate in CertificateDer::pem_slice_iter(pem) {
            let certificate =
                certificate.map_err(|error| AnchorError::InvalidRoots(error.to_string()))?;
            let anchor = webpki::anchor_from_trusted_cert(&certificate)
                .map_err(|error| AnchorError::InvalidRoots(error.to_string()))?;
            anchors.push(anchor.to_owned());
        }
        if anchors.is_empty() {
            return Err(AnchorError::InvalidRoots(
                "expected at least one PEM CERTIFICATE block".into(),
            ));
        }
        Ok(Self(anchors))
    }
}

impl Token {
    /// Checks the signature, and that the signer's certificate is for timestamping and chains to one of `roots` at
    /// the token's own time. Revocation is not checked.
    pub fn verify(&self, roots: &TrustedRoots) -> Result<(), AnchorError> {
        let untrusted = |error: webpki::Error| AnchorError::UntrustedCertificate(error.to_string());
        let encoded = CertificateDer::from(self.signer_certificate.to_der()?);
        let certificate = webpki::EndEntityCert::try_from(&encoded).map_err(untrusted)?;
        self.verify_signature(&certificate)?;

        // Intermediates often have no extended key usage, so only the signer's certificate must state it.
        let usage = self
            .signer_certificate
            .tbs_certificate
            .get::<ExtendedKeyUsage>()?;
        if usage.is_none_or(|(_, usage)| usage.0 != [ID_KP_TIME_STAMPING]) {
            return Err(AnchorError::UntrustedCertificate(
                "its extended key usage is not timeStamping".into(),
            ));
        }
        let intermediates = (self
            .certificates
            .iter()
            .filter(|other| **other != self.signer_certificate))
        .map(|other| other.to_der().map(CertificateDer::from))
        .collect::<Result<Vec<_>, _>>()?;
        static TIME_STAMPING: ObjectIdentifier = ID_KP_TIME_STAMPING;
        let usage = webpki::KeyUsage::required_if_present(TIME_STAMPING.as_bytes());
        let time = UnixTime::since_unix_epoch(Duration::from_millis(self.time_ms()));
        certificate
            .verify_for_usage(
                webpki::ALL_VERIFICATION_ALGS,
                &roots.0,
                &intermediates,
                time,
                usage,
                None,
                None,
            )
            .map_err(untrusted)?;
        Ok(())
    }

    fn verify_signature(&self, certificate: &webpki::EndEntityCert<'_>) -> Result<(), AnchorError> {
        let attributes = self
            .signer
            .signed_attrs
            .as_ref()
            .ok_or(AnchorError::InvalidSignature)?;
        let (digest, algorithms): (Vec<u8>, &[&dyn SignatureVerificationAlgorithm]) =
            match self.signer.digest_alg.oid {
                oid::ID_SHA_256 => (
                    Sha256::digest(&self.content).to_vec(),
                    &[
                        algorithm::RSA_PKCS1_2048_8192_SHA256,
                        algorithm::ECDSA_P256_SHA256,
                        algorithm::ECDSA_P384_SHA256,
                    ],
                ),
                oid::ID_SHA_384 => (
                    Sha384::digest(&self.content).to_vec(),
                    &[
                        algorithm::RSA_PKCS1_2048_8192_SHA384,
                        algorithm::ECDSA_P256_SHA384,
                        algorithm::ECDSA_P384_SHA384,
                    ],
                ),
                oid::ID_SHA_512 => (
                    Sha512::digest(&self.content).to_vec(),
                    &[algorithm::RSA_PKCS1_2048_8192_SHA512],
                ),
                other => return Err(AnchorError::UnsupportedAlgorithm(other.to_string())),
            };
        let content_type: ObjectIdentifier =
            get_attribute(attributes, ID_CONTENT_TYPE)?.decode_as()?;
        let signed_digest: OctetString =
            get_attribute(attributes, ID_MESSAGE_DIGEST)?.decode_as()?;
        if content_type != ID_TST_INFO || signed_digest.as_bytes() != digest {
            return Err(AnchorError::InvalidSignature);
        }
        // The certificate's key type selects the one candidate that applies; webpki rejects the others.
        let message = attributes.to_der()?;
        let signature = self.signer.signature.as_bytes();
        let is_valid = algorithms.iter().any(|algorithm| {
            certificate
                .verify_signature(*algorithm, &message, signature)
                .is_ok()
        });
        if is_valid {
            Ok(())
        } else {
            Err(AnchorError::InvalidSignature)
        }
    }
}

fn get_attribute(attributes: &Attributes, oid: ObjectIdentifier) -> Result<&Any, AnchorError> {
    match attributes
        .iter()
        .find(|attribute| attribute.oid == oid)
        .map(|attribute| attribute.values.as_slice())
    {
        Some([value]) => Ok(value),
        _ => Err(AnchorError::Malformed(format!(
            "expected one value for signed attribute {oid}"
        ))),
    }
}
