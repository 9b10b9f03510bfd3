# The dashboard's state

## The problem

A trial in a browser found a plot that stayed `verified` without a quorum, a page that stayed green with the gateway paused, and downloads
of the previous sensor. Each view had its own request counter, its own timer or none, and wrote into shared elements.

## Decisions

| Question | Chosen | Lost |
|---|---|---|
| State | The URL's fragment, read on every render | Fields in each panel, which was the cause of the stale downloads |
| Loading | One hook. A result is shown only under its own key, and is marked when its successor is late or the registry or a quorum has changed | Refreshing only short ranges, to spare the gateway. The interval now follows the request's duration instead |
| Components | Preact with TSX, bundled and committed | `htm` without a build step: its templates are not type-checked |
| Map | Leaflet for pan, pinch and keyboard; one canvas for the markers | A Leaflet layer per marker, not tried at 40,000; its hit test also cannot prefer a declared sensor |
| Search | In the page, over the map's identifiers | On the gateway. Enter could always overtake the response |

The map's identifiers and positions are sent only when the registry changes.

## What the screenshots changed

`pending` had been darkened for contrast and then looked like `tainted`; it is amber again, with dark text. A reading without a quorum
said "signed by 0 of the 7 notaries", which reads as a finding. Cells were named `cell-0` in one place and `cell 0` in another, so the
causes had no links.

## Release 0.3.0

A late plot could still show `verified` after its cell had lost the quorum, a basin of silent sensors was green, and a declared clone had
no warning. 4cc70b3 fixed those within the model above, and generates the API's types. No alternative was measured.
[site-series.md](site-series.md) has the decisions on units, renames and moves.

A one-off script checked the page with 40,000 sensors and with a year of history, at desktop and phone sizes, and axe found nothing. CI
does not repeat that scale. The year's plot took 13 to 19 s on a heavily loaded machine.
