# resumed-open: the checker took interrupted opens for one-sided reports

Status: fixed in the checker

**Found by** the variant `crash` of `beyond-target.toml` on 26 hosts. A relay with 27,510 circuits was killed, no stream was lost, and 727 interruptions counted as `one-sided-interruption`.

**Cause.** All 727 have the same history: the client logged `stream_interrupted` and `stream_resumed`, the connector nothing, and no stream ever opened under that id. The network was refusing 5,800 opens a second as `busy` or `service_limit`.
An open that is on its way is interrupted with its session. A connector that then refuses it has no stream to report, and the client repeats it at a replica under another id. The checker excused an open only if `stream_refused` followed the interruption directly.

**Fix.** It also excuses one that resumed, if it is from a client inside a generator, has no record and has no confirmed byte. That covers 281 more of the run's later upgrade. The run was not checked again, since its histories were not kept.

**Failed first.** A missing socket address stood for such a client. A model reviewer saw that a connector's pending open has none either, and neither has any event of packed results. The log now says whose it is.

**Not explained.** In that upgrade, connectors reported 568 pending opens as interrupted and then refused them at a service's limit, and their clients logged no interruption. None of these opened either. The clients may have given them up before.

**Test.** `check::tests::resumed_open_needs_no_far_report_only_in_a_generator_without_a_record_and_confirmed_bytes` in `weir-load`.
