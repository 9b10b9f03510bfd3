# A report that two verifiers check, and devices that a revocation removes

## The report

The report was 76 KB of MiniJinja over about 150 facts, some of them floating-point chart coordinates. Only `pastnet-verify` could render it, so the Python verifier exited with 0 for any `report.html`.

| Option | Result |
|---|---|
| Specify the whole report | A second implementation of gaps, stretches, ledgers, charts and a template engine. Every change of wording would be a change of the format |
| Check only marked numbers in the HTML | A maker can add a sentence, or hide one with CSS |
| Keep the long page in the exhibit, beside a short one | The recipient reads the long page, and nothing in the second verifier covers it |
| A short report, and details that the recipient generates | Chosen |

The short report is a template with four kinds of line, about 20 values and 12 lists. Each renderer has about 20 lines, and the wording exists once: the verifiers pin the template's hash. Every sentence is
conditional on an accepting verifier, so the report needs no fact about unconfirmed records or unproven completeness, and the verifiers need not agree on those texts.

A site's whole total is not the sum of its rounded periods. The Python verifier integrates once more with one period, which repeats the work of its totals for an exhibit with several.

The reports of versions 1 to 5 stay unchecked in Python. Exiting with 3 for them would refuse every genuine earlier exhibit, so its last line says what it has accepted. That remains a known issue.

## Voided devices

| Option | Result |
|---|---|
| Refuse to void a definition with sealed readings | A thief's device would stay in the total |
| Name the device from the device lists alone | They have ids, without names or volumes |
| Put the device in `ranges`, with a new verdict | Every output and every frozen rule would get a case for it |
| Evaluate its pages under a registry that restores only this device | Chosen. Verdicts and totals run unchanged |

The volume is that of the device alone, with its coverage. The difference of two site totals was the other candidate, but a thief's meter that is not parallel makes the site's total undefined.

A maker can leave the pages out, or withhold the void definition. The report then says `not stated`, or names only the id. Refusing such an exhibit would let a stolen key block a site's exhibits for good, by
listing devices in a cell that has no quorum or does not exist. The lists that a revocation has voided count too, because `--void-from` voids the list together with the definition.

The verifiers now exit with 3 if a void list names a device without a definition, unless a record page proves that it has none. A thief's invented number therefore costs one page. A device in a cell that
the exhibit does not define stays exempt: no summary lists the other cells, so that exhibit is the same whether the maker omitted the cell or a thief invented it. Summaries that list the cells of a site's lists would end that.

## Summaries after a replacement

A replacement lists the roots that members hold, and no member holds a reader's summaries. Writing them back needs a new request, a log record and a quota at every notary, and cells that still run 0.5.0 would not keep them.
The exhibit list now keeps the summaries of each signer's last two key periods, and `replace-station` lists their digests, as `recover-cell` does for an archive. It checks each signature and computes each digest, so a
stolen gateway cannot get a statement's root listed. An exhibit from another machine still needs the write-back.
