#!/usr/bin/env bash
# Writes root.pem and the tokens in this directory with OpenSSL 3. Each signer has critical certificate policies.
set -euo pipefail
output_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

for name in root impostor intermediate signer; do
    openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out "$name.key"
done
for name in root impostor; do
    openssl req -x509 -key "$name.key" -days 30 -subj /CN=test-root -out "$name.pem"
done
openssl ts -query -data root.pem -sha256 -cert -out request.tsq
printf '%s\n' '[tsa]' default_tsa=local '[local]' serial=serial signer_digest=sha256 \
    default_policy=1.2.3.4.1 digests=sha256 ess_cert_id_alg=sha256 > tsa.cnf

# Arguments: subject, issuer, extensions.
issue_certificate() {
    openssl req -new -key "$1.key" -subj "/CN=test-$1" |
        openssl x509 -req -CA "$2.pem" -CAkey "$2.key" -days 30 -set_serial 1 \
            -extfile <(printf '%b\n' "$3") -out "$1.pem"
}

# Arguments: name, issuer of the intermediate, extensions of the intermediate, extensions of the signer.
issue_token() {
    issue_certificate intermediate "$2" "basicConstraints=critical,CA:TRUE\n$3"
    issue_certificate signer intermediate "extendedKeyUsage=critical,timeStamping\n$4"
    openssl ts -reply -config tsa.cnf -queryfile request.tsq -signer signer.pem -inkey signer.key \
        -chain intermediate.pem -token_out -out "$1.tst"
}
policy='certificatePolicies=critical,1.2.3.4.1'
qualifiers='certificatePolicies=critical,@policy\n[policy]\npolicyIdentifier=1.2.3.4.1'
qualifiers+='\nCPS.1=http://example.org/cps\nuserNotice.1=@notice\n[notice]\nexplicitText=test'
# The policy 1.2.3.4.1 with the qualifier 1.2.3.4.2, whose value is NULL.
unknown_qualifier='certificatePolicies=critical,DER:3014301206042a030401300a300806042a0304020500'
issue_token signer root '' "$policy"
issue_token intermediate root "$policy" "$policy"
issue_token known-qualifiers root '' "$qualifiers"
issue_token unknown-qualifier root '' "$unknown_qualifier"
issue_token no-policy root '' 'certificatePolicies=critical,DER:3000'
issue_token unknown-extension root '' "$policy\n1.2.3.4.3=critical,DER:0500"
issue_token policy-constraints root 'policyConstraints=critical,requireExplicitPolicy:0' "$policy"
issue_token forged-intermediate impostor "$policy" "$policy"
cp root.pem ./*.tst "$output_directory"
