# A revocation ends an honest offset after a site's devices were exchanged

- **Found by** an independent tester (a model instance).
- **Symptom.** One command corrected a device away and another to the site, and signed the copy with the machine's operator key. After that key's
  revocation the value went from 15 to 10.
- **Cause.** `SiteSeries` reads only present devices, and the honest original is on the former one.
- **Fix.** Open. Reading the records of former devices was built for clients7-5 and undone, because it revived withdrawn offsets in data of 0.4.0
  (totals8-1 and 2). `key revoke` lists the copy as void.
- **Test.** The expected failure `last9-2`.
- **Cost.** None.
