# After a restore, a revoked or limited token read everything

- **Found by** an independent tester (a model instance), before a release had it.
- **Symptom.** The backup has no `issued-tokens.json`. Through a local client or proxy of the gateway's user, each token then got every site.
- **Cause.** Without that file the gateway serves its own user, and ignored `Authorization`.
- **Fix.** A request with that header is judged by its token alone, so an unknown one gets 401.
- **Test.** `operator/restore_admits_revoked_token.py`.
- **Cost.** A proxy must not forward its own credentials to a gateway without tokens.
