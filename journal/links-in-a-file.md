# Links in a file, error codes, and Kubernetes

A model that tried 0.3.1 as a platform team could not keep a link in version control, tell errors apart, or give the witness a PEM file. The options below were weighed by reasoning unless a run is named.

## The file

`link apply` turns each entry into the flags of `link create` or `link alter`, and lets that command parse and check them. So there is no second set of units, defaults or guards.

| Question | Choice | Otherwise |
|---|---|---|
| How are the two clusters told apart? | By cluster ID, in a sorted list | `standby:` or `peer:` would say who writes, or differ between the clusters. Matching addresses would be a guess |
| A key that is left out | Stays, as a flag does | Returning to the default would end a following listener, or link every topic, for a forgotten line |
| Is a pause in the file? | No | A reconciler would resume a link that an operator has just paused |
| How is YAML read? | As nodes, with their text and line | Typed loading turns `off` into false and `007` into 7 |
| Where does the other cluster's half come from? | The driver's last news of it | The operator's login need not work there |

A change of several links is not atomic. All are checked first, and a repeated `apply` does the rest.

## Codes

A code travels with its refusal, so none is read from the wording. Only refusals that a script can act on have their own.
`check` still exits with 1 both when it is not ready and when nobody answers, since scripts for 0.3.1 rely on that. The JSON tells them apart.

## Cruise Control's topics

| Option | Verdict |
|---|---|
| New links exclude them by default | Ten places ask whether a link has every topic, and `--exclude-topics` would replace the list |
| No link covers them | Chosen, with an upgrade step. A link that has them during a rolling upgrade would have nodes that disagree; that was not run |
| Treat them as Kafka's internal topics | Those cannot be grown while a link exists, and Cruise Control grows its own |

## Kubernetes

PEM is read by Kafka's client, which is on both class paths already. It wants the key and the chain in one file, and Secrets have two, so `ssl.key.location` names the key.

There was no container engine. `cases/platform/kubernetes_files.py` runs the chart's command and both settings files as processes. Once, kube-apiserver 1.34.3 with the definitions of Strimzi's trunk of 31 December 2026
accepted the chart and `east.yaml` in a strict dry run. The Dockerfile has never been built. What the operators do on a standby was seen on 0.3.1, with Strimzi 1.4.0's; the refusals since then are tested by repeating their calls.

## Vendors' builds

A suffix is ignored, and the build then passes the checks of a patch release. A vendor's own numbering, such as `8.4.0-ccs`, is still refused. Only relabelled Apache jars were run.
