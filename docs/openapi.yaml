openapi: 3.1.0
info:
  title: fedlap device protocol and job API
  version: "1"
  description: >-
    protocol.md explains each field and the retry rules, and formats.md defines the binary bodies.
    Aggregators answer check-ins, and a coordinator names one in the `leader_url` of a 503.
    A client's other requests go to the URLs in the check-in reply.
    The leading coordinator answers those with the tag `jobs`, which operations-api.md describes.
  license: {name: MIT, identifier: MIT}
servers:
  - url: https://{host}:{port}
    variables:
      host: {default: localhost}
      port: {default: "7400"}
security:
  - deviceToken: []
paths:
  /v1/check-in:
    post:
      operationId: checkIn
      summary: Report the client's state, and wait for an invitation, manifests, tickets and deadlines
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/CheckIn"}
      responses:
        "200":
          description: The leader's current state for this client. Compressed if the request accepts gzip.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/CheckInReply"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/blobs/{digest}:
    get:
      operationId: downloadBlob
      summary: Download the job descriptor (JobDescriptor), an asset or a version's patch
      parameters:
        - {$ref: "#/components/parameters/Digest"}
        - {$ref: "#/components/parameters/Range"}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        "416": {description: The range starts at or past the end.}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/revisions/{digest}/{source}:
    get:
      operationId: downloadRevision
      summary: Download the revision of a block whose checksum is `digest`
      parameters:
        - {$ref: "#/components/parameters/Digest"}
        - name: source
          in: path
          required: true
          description: >-
            The checksum of another revision of the block (a jump patch), `full` (a patch without a
            source), `stripes-COUNT` (the same for the leading stripes) or `raw` (the block's bytes).
          schema: {type: string, pattern: "^([0-9a-f]{64}|stripes-[0-9]{1,3}|full|raw)$"}
        - {$ref: "#/components/parameters/Range"}
      responses:
        "200": {$ref: "#/components/responses/Bytes"}
        "206": {$ref: "#/components/responses/Bytes"}
        "416": {description: The range starts at or past the end.}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /v1/uploads/{digest}:
    parameters:
      - {$ref: "#/components/parameters/Digest"}
      - name: Fedlap-Ticket
        in: header
        required: true
        description: The assignment's ticket.
        schema: {type: string}
    put:
      operationId: sendUpdate
      summary: Send a range of the update whose tree hash is `digest`
      parameters:
        - name: Upload-Length
          in: header
          required: true
          description: Size of the whole update in bytes.
          schema: {type: integer, minimum: 0}
        - name: Upload-Offset
          in: header
          description: Offset of the body in the update. The body may end before the update does.
          schema: {type: integer, minimum: 0, default: 0}
      requestBody:
        required: true
        content:
          application/octet-stream: {}
      responses:
        "200": {$ref: "#/components/responses/Upload"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    get:
      operationId: getUpdateStatus
      summary: Ask for the update's status and offset without sending it
      responses:
        "200": {$ref: "#/components/responses/Upload"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/jobs:
    get:
      operationId: listJobs
      summary: List the jobs, without their histories
      tags: [jobs]
      security: [userToken: []]
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobList"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: submitJob
      summary: Submit a training job or an evaluation, with a staged model or an origin
      tags: [jobs]
      security: [userToken: []]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ReceivedSubmission"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/jobs/{job_id}:
    get:
      operationId: getJob
      summary: Get a job's status, history, privacy statement and evaluation result
      tags: [jobs]
      security: [userToken: []]
      parameters:
        - {$ref: "#/components/parameters/JobId"}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/jobs/{job_id}/{action}:
    post:
      operationId: controlJob
      summary: Pause, resume or cancel a job
      tags: [jobs]
      security: [userToken: []]
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - {name: action, in: path, required: true, schema: {enum: [pause, resume, cancel]}}
        - {name: command_id, in: query, required: true, schema: {type: string}}
        - {name: command_count, in: query, schema: {type: integer, minimum: 0}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/JobStatus"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/commands:
    get:
      operationId: countCommands
      summary: Get the `command_count` for the next command
      tags: [jobs]
      security: [userToken: []]
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/CommandCount"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/blobs/{digest}:
    put:
      operationId: stageBlob
      summary: Stage a block or an asset of a model for a submission
      tags: [jobs]
      security: [userToken: []]
      parameters:
        - {$ref: "#/components/parameters/Digest"}
      requestBody:
        required: true
        content: {application/octet-stream: {}}
      responses:
        "200":
          description: Success.
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/funnels/{job_id}:
    get:
      operationId: getFunnel
      summary: Count a job's clients by stage, reason code and attribute
      tags: [jobs]
      security: [userToken: []]
      parameters:
        - {$ref: "#/components/parameters/JobId"}
        - {name: by, in: query, schema: {type: string, default: release}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Funnel"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/eligible-clients:
    post:
      operationId: countEligibleClients
      summary: Estimate the clients that meet some conditions
      tags: [jobs]
      security: [userToken: []]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EligibilityQuery"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/EligibleClients"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/budgets:
    get:
      operationId: getBudgets
      summary: Get what is left of the clients' privacy budgets
      tags: [jobs]
      security: [userToken: []]
      parameters:
        - {name: period, in: query, schema: {type: array, items: {type: string}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Budgets"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
  /operator/v1/policy:
    post:
      operationId: getPolicy
      summary: Get the key holders' policy, and what the clients have spent in some periods
      tags: [jobs]
      security: [userToken: []]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/PolicyQuery"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/PolicyReply"}}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    userToken:
      type: http
      scheme: bearer
      bearerFormat: JWT
      description: A viewer's token reads. A submitter's or operator's also stages, submits and controls.
    deviceToken: {type: http, scheme: bearer, bearerFormat: JWT}
  parameters:
    JobId: {name: job_id, in: path, required: true, schema: {type: string}}
    Digest:
      name: digest
      in: path
      required: true
      description: A SHA-256, or the BLAKE3 tree hash of an update.
      schema: {type: string, pattern: "^[0-9a-f]{64}$"}
    Range:
      name: Range
      in: header
      description: One range, such as `bytes=1048576-` or `bytes=0-524287`.
      schema: {type: string}
  responses:
    Bytes:
      description: Immutable bytes; with status 206, those of the range.
      headers:
        ETag: {schema: {type: string}}
        Content-Range: {schema: {type: string}}
        Fedlap-Connections: &connections
          description: The connections that the client's transfers in this direction may use. Ignore it from a cache.
          schema: {type: integer, minimum: 1, maximum: 8, default: 8}
      content:
        application/octet-stream: {}
    Upload:
      description: The update's status. It may arrive before the request's body is complete.
      headers:
        Fedlap-Connections: *connections
      content:
        application/json:
          schema: {$ref: "#/components/schemas/UploadReply"}
    Unavailable:
      description: Recovering, overloaded or not the leader. Go to `leader_url` if present, else retry.
      headers:
        Retry-After: {schema: {type: integer}}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorReply"}
    Error:
      description: 400 invalid_input, 401 unauthenticated, 403 forbidden, 404 not_found, or 409 conflict or fenced.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/ErrorReply"}
  # tests/client/test_openapi.py compares these schemas with the message types.
  schemas:
    CheckIn:
      type: object
      properties:
        job_id:
          anyOf:
          - {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          - {type: 'null'}
          default: null
          description: The job that the fields up to state_tag describe. Absent on first contact.
        manifest_version: {type: integer, minimum: -1, maximum: 9007199254740992, default: -1, description: Highest
            version whose manifest the client has verified.}
        pending_bytes:
          anyOf:
          - {type: integer, minimum: 0, maximum: 9007199254740992}
          - {type: 'null'}
          default: null
          description: Bytes still to download to reach manifest_version. Absent while the model is not usable.
        loading_bytes:
          anyOf:
          - {type: integer, minimum: 0, maximum: 9007199254740992}
          - {type: 'null'}
          default: null
          description: The same while pending_bytes is absent. An invitation is kept only while one of them decreases.
        is_available: {type: boolean, default: true, description: 'False gives up the invitation: the device is
            unplugged or has no examples.'}
        has_examples: {type: boolean, default: true, description: False if is_available is False only for lack of
            examples in job_id. Another job may find some.}
        refusal:
          anyOf:
          - {$ref: '#/components/schemas/JobRefusal'}
          - {type: 'null'}
          default: null
          description: Sent with is_available = False, in every check-in for as long as the cause lasts.
        is_credential_refused: {type: boolean, default: false, description: 'The key holders answered "envelope",
            and have accepted no update with this credential since.'}
        is_invited: {type: boolean, default: false, description: 'The previous reply was an invitation, or the finished
            job''s final version is not installed yet.'}
        suspension_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0, description: The system
            may suspend the client while its downloads continue. It stays invited for up to an hour.}
        contributed_rounds: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0, description: Rounds
            of this job for which the client delivered an update. Low counts are invited first.}
        budget:
          anyOf:
          - {$ref: '#/components/schemas/BudgetReport'}
          - {type: 'null'}
          default: null
          description: In a private job.
        pace:
          anyOf:
          - {$ref: '#/components/schemas/PaceReport'}
          - {type: 'null'}
          default: null
          description: From the running round, or else the last.
        finished_pace:
          anyOf:
          - {$ref: '#/components/schemas/PaceReport'}
          - {type: 'null'}
          default: null
          description: The measured time of the last finished round, scaled to local_steps. Shown to the operator.
        upload_bytes_per_second:
          anyOf:
          - {type: number, minimum: 1, maximum: 1000000000000.0}
          - {type: 'null'}
          default: null
          description: Measured from the bytes that the peer has acknowledged.
        download_bytes_per_second:
          anyOf:
          - {type: number, minimum: 1, maximum: 1000000000000.0}
          - {type: 'null'}
          default: null
          description: As measured.
        state_tag: {type: string, maxLength: 64, default: '', description: state_tag of the previous reply. The
            request is held while the tag is current.}
        wait_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0, description: 'Longest time to
            hold the request, capped at 25 s.'}
        attributes:
          type: object
          propertyNames: {maxLength: 32, pattern: '^[A-Za-z][A-Za-z0-9_-]*(?!\n)$'}
          additionalProperties: {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
          maxProperties: 32
          default: {}
          description: Facts about the device, never derived from its chats. They include `release` and the capabilities.
        task_end_seconds:
          anyOf:
          - {type: number, minimum: 0, maximum: 10000000.0}
          - {type: 'null'}
          default: null
          description: Time from this request until the system ends the client's task, if that is known.
        declined_job_ids:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          maxItems: 32
          default: []
          description: Other jobs than job_id for which a refusal, a spent budget or a lack of examples lasts.
        other_job_rounds:
          type: object
          propertyNames: {maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          additionalProperties: {type: integer, minimum: 0, maximum: 9007199254740992}
          maxProperties: 32
          default: {}
          description: contributed_rounds of other jobs than job_id.
        format_version: {type: integer, description: '7. A request with another format, or none, is never invited.'}
      required: []
    JobRefusal:
      description: Why the client cannot take part in CheckIn.job_id.
      type: object
      properties:
        reason:
          enum: [load_error, no_credential, policy, trainer_error]
          description: The model does not load, the credential is missing or expired, the policy forbids the
            job, or the trainer has failed in a job that is not private.
        message: {type: string, maxLength: 500, default: '', description: Untrusted text for the operator.}
      required: [reason]
    BudgetReport:
      description: What a client tells the planner. It follows from its participation alone.
      type: object
      properties:
        remaining_cost: {type: number, minimum: 0, maximum: 10000.0, description: What the client can still pay
            in this job.}
        remaining_rounds: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0, description: The further
            rounds that it will pay for.}
        paid_rounds:
          type: array
          items: {type: integer, minimum: 0, maximum: 9007199254740992}
          maxItems: 2
          default: []
          description: The latest rounds that it has paid for in this job.
        spent_cost:
          anyOf:
          - {type: number, minimum: 0, maximum: 10000.0}
          - {type: 'null'}
          default: null
          description: What it has paid in the job's account and periods.
        spent_total_cost:
          anyOf:
          - {type: number, minimum: 0, maximum: 10000.0}
          - {type: 'null'}
          default: null
          description: The same in all accounts. None unless its policy has a max_total_epsilon.
      required: [remaining_cost]
    PaceReport:
      description: The client's latest speed measurement, from a finished or a running round.
      type: object
      properties:
        round: {type: integer, minimum: 0, maximum: 9007199254740992}
        train_seconds: {type: number, exclusiveMinimum: 0, maximum: 10000000.0, description: 'Projected compute-path
            time of a whole round of local_steps, with set-up and correction.'}
        delay_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0, description: From the end of
            a round until its update is encoded. The next round runs meanwhile.}
      required: [round, train_seconds]
    CheckInReply:
      type: object
      properties:
        is_invited: {type: boolean, description: 'True: catch up to the latest version and keep a check-in open.
            False: close all connections.'}
        position:
          anyOf:
          - {$ref: '#/components/schemas/RecordPosition'}
          - {type: 'null'}
          default: null
          description: A client ignores a reply that precedes one that it has accepted, across jobs and restarts.
        state_tag: {type: string, default: '', description: Opaque. The next request repeats it.}
        retry_after_seconds: {type: number, default: 0.0, description: When an uninvited client checks in again.
            It includes jitter.}
        job:
          anyOf:
          - {$ref: '#/components/schemas/JobAnnouncement'}
          - {type: 'null'}
          default: null
          description: Present for an invited client, and for a previously invited one when the job has finished.
        assignments:
          type: array
          items: {$ref: '#/components/schemas/Assignment'}
          default: []
          description: All open rounds to which the client is assigned, in round order.
        aggregators:
          type: array
          items: {$ref: '#/components/schemas/AggregatorAddress'}
          default: []
          description: If it is empty, keep the previous list.
        download_urls:
          type: array
          items: {type: string}
          default: []
          description: Caches to prefer to the aggregators for downloads.
        cdn:
          anyOf:
          - {$ref: '#/components/schemas/CdnAccess'}
          - {type: 'null'}
          default: null
          description: Preferred to those. It gets no token.
        next_announcement_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
          description: Longest hold of the next check-in. A client suspects the server only after it.
        fleet_rates:
          anyOf:
          - {$ref: '#/components/schemas/LinkRates'}
          - {type: 'null'}
          default: null
          description: The median client's, from which a client estimates the rates that it has not measured.
        stall_timeout_seconds: {type: number, default: 10.0, description: A transfer or an overdue check-in without
            progress for this long moves to another server.}
        has_leader: {type: boolean, default: true, description: False if the aggregator has lost contact with the
            leader. Its lineage may then be a former one.}
        refused_digest:
          anyOf:
          - {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
          - {type: 'null'}
          default: null
          description: The descriptor of the job that the request refuses, unless that job has ended.
        is_refusal_deferred: {type: boolean, default: false, description: 'The request reports a spent budget, but
            a round that the client has paid for is not committed.'}
        open_job_ids:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          default: []
          description: Those of the request's job_id and other_job_rounds that have not ended. The others can be
            deleted.
        message:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
          description: 'Why the service can never invite this client: the request has another format_version.'
      required: [is_invited]
    RecordPosition:
      description: The committed record that a reply describes. (epoch, sequence) orders the replies of one lineage.
      type: object
      properties:
        epoch: {type: integer, minimum: 0, maximum: 9007199254740992}
        sequence: {type: integer, minimum: 0, maximum: 9007199254740992}
        cluster_id: {type: string, maxLength: 64, default: '', description: Constant for a cluster. Positions of
            different clusters are not comparable.}
        lineage_id: {type: string, maxLength: 64, default: '', description: 'Names one history of the cluster. A
            restore begins another, whose positions are not comparable.'}
      required: [epoch, sequence]
    JobAnnouncement:
      type: object
      properties:
        job_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
        descriptor_digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$', description: The blob of the
            JobDescriptor.}
        latest_version: {type: integer}
        latest_digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        is_finished: {type: boolean, default: false}
        manifests:
          type: array
          items: {type: string}
          default: []
          description: Manifests after the request's manifest_version, in order. The UTF-8 bytes are what is hashed.
      required: [job_id, descriptor_digest, latest_version, latest_digest]
    Assignment:
      type: object
      properties:
        round: {type: integer}
        block: {type: integer, description: The index of the block to train.}
        base_version: {type: integer}
        base_digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        ticket: {type: string, description: Opaque. It is the Fedlap-Ticket header of this round's upload.}
        deadline_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
          description: Time from this reply until the upload must be complete. If it is absent, train every step.
        transfer_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
          description: A patch download and an upload that take this long together cost the client no training time.
        max_stripes:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
          description: Further stripes exceed the aggregators' disks, or too few links carry them for the minimum
            sum size.
        step_count:
          anyOf:
          - {type: integer, minimum: 1}
          - {type: 'null'}
          default: null
          description: The round's budget, if most clients lack the examples for local_steps.
      required: [round, block, base_version, base_digest, ticket]
    AggregatorAddress:
      type: object
      properties:
        node_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$', description: Enters
            the hash that spreads the clients over the aggregators.}
        url: {type: string}
        incarnation: {type: string, description: Changes when updates are lost. One that an absent incarnation received
            must be sent again.}
        is_draining: {type: boolean, default: false, description: 'Keeps the updates that it has, but takes no new
            ones.'}
        weight: {type: number, exclusiveMinimum: 0, default: 1.0, description: 'Its share of the clients, relative
            to the other aggregators'' weights.'}
        site: {type: string, maxLength: 64, pattern: '^([a-z0-9][a-z0-9._-]*)?(?!\n)$', default: '', description: A
            client prefers the aggregators of the site that is nearest to it.}
        site_share: {type: number, minimum: 0, maximum: 1, default: 1.0, description: The share of its site's clients
            that should do so. It is below 1 while the site lacks an aggregator.}
      required: [node_id, url, incarnation]
    CdnAccess:
      description: A client's expiring right to download from the CDN.
      type: object
      properties:
        url: {type: string}
        query: {type: string}
      required: [url, query]
    LinkRates:
      description: Bytes per second.
      type: object
      properties:
        upload: {type: number, minimum: 1, maximum: 1000000000000.0}
        download: {type: number, minimum: 1, maximum: 1000000000000.0, description: Of patches and other files.}
      required: [upload, download]
    UploadReply:
      description: Answer (status 200) to PUT and GET on UPLOAD_PATH.
      type: object
      properties:
        status:
          enum: [counted, invalid, partial, received, round_closed, stale]
        incarnation: {type: string}
        offset: {type: integer, default: 0, description: 'For "partial": the number of leading bytes that the aggregator
            holds.'}
        held_ranges:
          type: array
          items:
            type: array
            minItems: 2
            maxItems: 2
            prefixItems:
            - {type: integer, minimum: 0, maximum: 9007199254740992}
            - {type: integer, minimum: 0, maximum: 9007199254740992}
            items: false
          default: []
          description: 'For "partial": the (start, stop) ranges past `offset` that it also holds, in order.'
        reason:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
          description: 'For "invalid": base, size, digest, weight, values, format, envelope, repeated or budget.'
        message:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        retry_after_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0, description: 'The client
            repeats its GET after it. For "partial": above 0 while the upload or its receipt must wait. For "received":
            above 0 while the key holders may yet refuse the update.'}
      required: [status, incarnation]
    ErrorReply:
      description: Body of every response with status 400 or above.
      type: object
      properties:
        code: {type: string}
        message: {type: string}
        retry_after_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        leader_url:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
      required: [code, message]
    JobDescriptor:
      description: The immutable definition of a job. Its digest is the parent of version 0's manifest.
      type: object
      properties:
        format_version:
          enum: [1, 2, 3, 4, 5, 6, 7]
          default: 1
        job_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
        spec: {$ref: '#/components/schemas/JobSpec'}
        layout: {$ref: '#/components/schemas/ModelLayout'}
        schedule:
          type: array
          items: {type: integer}
        learning_rate: {type: number}
        min_updates: {type: integer}
        origin:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        masking:
          anyOf:
          - {$ref: '#/components/schemas/MaskingParameters'}
          - {type: 'null'}
          default: null
        comparison:
          anyOf:
          - {$ref: '#/components/schemas/Comparison'}
          - {type: 'null'}
          default: null
        quanta:
          type: array
          items:
            type: array
            items: {type: number}
          default: []
        dithers:
          type: array
          items:
            type: array
            items: {type: number}
          default: []
        nonce: {type: string}
      required: [job_id, spec, layout, schedule, learning_rate, min_updates]
    JobSpec:
      description: The settings of a job. A client ignores the ones that a later release adds.
      type: object
      properties:
        name: {type: string, maxLength: 200, default: ''}
        kind:
          enum: [evaluation, training]
          default: training
        baseline:
          anyOf:
          - {type: string, pattern: '^[A-Za-z0-9._-]{1,64}(@[0-9]{1,9})?(?!\n)$'}
          - {type: 'null'}
          default: null
        candidate:
          anyOf:
          - {type: string, pattern: '^[A-Za-z0-9._-]{1,64}(@[0-9]{1,9})?(?!\n)$'}
          - {type: 'null'}
          default: null
        gain_clip:
          anyOf:
          - {type: number, minimum: 0.01, maximum: 4.0}
          - {type: 'null'}
          default: null
        rounds: {type: integer, minimum: 1, maximum: 10000}
        clients_per_round: {type: integer, minimum: 2, maximum: 100000}
        seed: {type: integer, minimum: 0, maximum: 9007199254740992, default: 1}
        overlap: {type: boolean, default: true}
        upload_bits:
          anyOf:
          - enum: [2, 4, 8, 16]
          - enum: [auto]
          default: auto
        download:
          enum: [patch, raw]
          default: patch
        revision_precision:
          enum: [full, grid]
          default: grid
        local_steps: {type: integer, minimum: 1, maximum: 65536, default: 20}
        round_seconds:
          anyOf:
          - {type: number, minimum: 1, maximum: 86400}
          - {type: 'null'}
          default: null
        batch_size: {type: integer, minimum: 1, maximum: 1024, default: 1}
        max_length: {type: integer, minimum: 8, maximum: 131072, default: 512}
        learning_rate:
          anyOf:
          - {type: number, exclusiveMinimum: 0, maximum: 10}
          - {type: 'null'}
          default: null
        server_learning_rate:
          anyOf:
          - {type: number, exclusiveMinimum: 0, maximum: 10}
          - {type: 'null'}
          default: null
        min_updates:
          anyOf:
          - {type: integer, minimum: 2}
          - {type: 'null'}
          default: null
        tenure_rounds:
          anyOf:
          - {type: integer, minimum: 1}
          - {type: 'null'}
          default: null
        divergence_factor: {type: number, exclusiveMinimum: 1, default: 1.03}
        privacy_epsilon:
          anyOf:
          - {type: number, minimum: 0.01}
          - enum: [inf]
          - {type: 'null'}
          default: null
        privacy_delta:
          anyOf:
          - {type: number, minimum: 1.0e-12, maximum: 1.0e-06}
          - {type: 'null'}
          default: null
        fleet_size:
          anyOf:
          - {type: integer, minimum: 2}
          - {type: 'null'}
          default: null
        update_rms:
          anyOf:
          - {type: number, exclusiveMinimum: 0, maximum: 10}
          - {type: 'null'}
          default: null
        eligibility:
          type: object
          propertyNames: {maxLength: 32, pattern: '^[A-Za-z][A-Za-z0-9_-]*(?!\n)$'}
          additionalProperties:
            anyOf:
            - type: array
              items:
                anyOf:
                - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
                - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
                - {type: boolean}
              maxItems: 256
              minItems: 1
            - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
            - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
            - {type: boolean}
            - {$ref: '#/components/schemas/AttributeRange'}
          maxProperties: 32
          default: {}
        priority: {type: number, minimum: 0.01, maximum: 100.0, default: 1.0}
        commit_timeout_seconds:
          anyOf:
          - {type: number, minimum: 1, maximum: 10000000.0}
          - {type: 'null'}
          default: null
        periods:
          type: array
          items: {type: string}
          maxItems: 64
          default: []
      required: [rounds, clients_per_round]
    AttributeRange:
      description: Inclusive bounds. A number is compared as a number, and a text as a version such as "0.5.1".
      type: object
      properties:
        min:
          anyOf:
          - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
          - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
          - {type: 'null'}
          default: null
        max:
          anyOf:
          - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
          - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
          - {type: 'null'}
          default: null
      required: []
    ModelLayout:
      type: object
      properties:
        source: {type: string}
        dtype:
          enum: [bfloat16, float16]
        weight_rms: {type: number, minimum: 0}
        blocks:
          type: array
          items: {$ref: '#/components/schemas/BlockLayout'}
          maxItems: 1024
          minItems: 1
        assets:
          type: array
          items: {$ref: '#/components/schemas/Asset'}
          default: []
        origin:
          anyOf:
          - {type: string, maxLength: 100}
          - {type: 'null'}
          default: null
        noise_sensitivity:
          anyOf:
          - {type: number, exclusiveMinimum: 0}
          - {type: 'null'}
          default: null
        base:
          anyOf:
          - {$ref: '#/components/schemas/ModelBase'}
          - {type: 'null'}
          default: null
      required: [source, dtype, weight_rms, blocks]
    BlockLayout:
      type: object
      properties:
        name: {type: string}
        parameter_count: {type: integer, minimum: 1, maximum: 2147483647}
        tensors:
          type: array
          items: {$ref: '#/components/schemas/TensorLayout'}
      required: [name, parameter_count, tensors]
    TensorLayout:
      description: One tensor of a block. A block is its tensors' row-major elements, concatenated in order.
      type: object
      properties:
        name: {type: string}
        shape:
          type: array
          items: {type: integer, minimum: 0, maximum: 9007199254740992}
        rate_factor: {type: number, exclusiveMinimum: 0, maximum: 1, default: 1.0}
      required: [name, shape]
    Asset:
      description: 'A file that no round changes: configuration, tokenizer or frozen tensors.'
      type: object
      properties:
        file_name: {type: string, maxLength: 128, pattern: '^[A-Za-z0-9_][A-Za-z0-9._-]*(?!\n)$'}
        digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        size_bytes: {type: integer, minimum: 0, maximum: 9007199254740992}
      required: [file_name, digest, size_bytes]
    ModelBase:
      description: Blocks that a client may already hold, and that differ from version 0's only in the leading stripes.
      type: object
      properties:
        blocks:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        stripe_count: {type: integer, minimum: 0, maximum: 256}
        file:
          anyOf:
          - {$ref: '#/components/schemas/Asset'}
          - {type: 'null'}
          default: null
        tensors:
          type: array
          items: {$ref: '#/components/schemas/GgufTensor'}
          default: []
      required: [blocks, stripe_count]
    GgufTensor:
      description: Where a GGUF file holds the tensor that Transformers calls `name`.
      type: object
      properties:
        name: {type: string}
        shape:
          type: array
          items: {type: integer, minimum: 1}
          maxItems: 2
          minItems: 1
        type:
          enum: [BF16, F16, F32, Q4_0, Q4_1, Q4_K, Q5_0, Q5_1, Q5_K, Q6_K, Q8_0]
        offset: {type: integer, minimum: 0, maximum: 9007199254740992}
        head_size: {type: integer, minimum: 0, multipleOf: 2, default: 0}
      required: [name, shape, type, offset]
    MaskingParameters:
      description: A level is an integer multiple of `scale`. docs/formats.md defines the arithmetic.
      type: object
      properties:
        envelope_key: {$ref: '#/components/schemas/EnvelopeKey'}
        ring_bits:
          enum: [12, 16, 20, 24, 32]
        scale: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0}
        max_level: {type: integer, minimum: 1, exclusiveMaximum: 16777216, description: Limit on the absolute value
            of one level.}
        clip_level: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0, description: Limit on the RMS
            of the levels of an update with FULL_NORM_FACTOR.}
        min_stripes: {type: integer, minimum: 1, maximum: 256}
        max_stripes: {type: integer, minimum: 1, maximum: 256, description: 'The job trains this many leading stripes.
            A slow client sends fewer, down to min_stripes.'}
        max_stripe_updates: {type: integer, minimum: 2, description: A sum of more updates could wrap.}
        min_sum_size: {type: integer, minimum: 2}
        noise_multiplier: {type: number, minimum: 0, maximum: 10000.0, description: Standard deviation of the independent
            draws of the noise / the largest L2 norm of one update.}
        rate_factor: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0, description: 'Factor on server_learning_rate
            that follows from the cohort, the noise and the trained share.'}
        vector_rate_factor: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0, default: 1.0, description: 'A
            further factor for tensors of fewer than two dimensions, such as norm weights.'}
        guarantee:
          anyOf:
          - {$ref: '#/components/schemas/FormalGuarantee'}
          - {type: 'null'}
          default: null
        evaluation_set_count:
          enum: [1, 3]
          default: 1
          description: The disjoint sets of clients whose statistics are summed apart. See aggregation/evaluation.
        gain_clip: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0, default: 4.0, description: 'Limit
            on a client''s loss difference in a "total" evaluation, in nats.'}
        operator_holds_keys: {type: boolean, default: false, description: Neither the masks nor the noise then protect
            against the operator.}
        sample_key_fingerprint: {type: string, maxLength: 64, default: '', description: An aggregator with another
            sample_key refuses the job. Clients ignore it.}
      required: [envelope_key, ring_bits, scale, max_level, clip_level, min_stripes, max_stripes, max_stripe_updates,
        min_sum_size, noise_multiplier, rate_factor]
    EnvelopeKey:
      description: The key holders' X25519 public key for one job.
      type: object
      properties:
        public_key: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        signature: {type: string, maxLength: 128, pattern: '^[0-9a-f]{128}$', description: 'By the key holders''
            identity key, over the job id and public_key.'}
      required: [public_key, signature]
    FormalGuarantee:
      description: Clients and key holders refuse an update that would take a client's cost in `account` past epsilon.
      type: object
      properties:
        epsilon: {type: number, minimum: 0.01, maximum: 100.0}
        delta: {type: number, minimum: 1.0e-12, maximum: 1.0e-06, default: 1.0e-06}
        account: {type: string, maxLength: 64, default: '', description: The id of the first of the jobs that continue
            one another under a guarantee.}
        covers_origin: {type: boolean, default: true, description: 'False if the model has training that `account`
            does not record, so that no epsilon holds for it all.'}
        noise_correlation: {type: number, minimum: 0, maximum: 0.99, default: 0.0, description: The share of a pass's
            noise that the block's next pass cancels. See aggregation/privacy/noise.py.}
        statistics_share: {type: number, minimum: 0.001, maximum: 0.99, default: 0.5, description: 'The statistics''
            part of the cost of an update with the full norm, in a new block.'}
        budget_per_round: {type: number, minimum: 1.0e-12, maximum: 10000.0, default: 1.0, description: A client
            takes part in one round per this much of its budget. See aggregation/privacy/allowance.py.}
        planned_rounds: {type: integer, minimum: 1, maximum: 1000000000, default: 1000000000, description: The plan
            relies on the budget for this many rounds. A client spends a larger one in such parts.}
        spending_exponent: {type: number, minimum: 1, maximum: 100, default: 1.0, description: 'With 1, all planned
            rounds cost the same. With more, the first ones get larger norms.'}
        mean_norm: {type: number, minimum: 0.001, maximum: 1, default: 1.0, description: 'The expected norm of an
            update, over the largest one.'}
        mean_rounds: {type: number, minimum: 1, maximum: 10000.0, default: 1.0, description: The expected rounds
            of a client that takes part.}
        fleet_size: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        mean_round_cost: {type: number, minimum: 0, maximum: 10000.0, default: 0.0, description: 'The plan''s estimates:
            the clients, and their mean cost per round.'}
        remaining_epsilon:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
          description: What the policy's total limit leaves to a median client that spends all that the plan allows.
        cumulative_epsilon:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
          description: Under a budget period, the bound on a client's epsilon over all periods, in all jobs up to
            this one. None if no bound is known. Without total_epsilon, as in release 0.5.0, nothing enforces it.
        total_epsilon: {type: number, minimum: 0.01, maximum: 100.0, description: 'In a job with periods, the policy''s
            total limit at the submission. A higher one does not apply.'}
        origin_budget_count: {type: integer, minimum: 0, maximum: 9007199254740992, description: 'The most budgets
            that the jobs which it continues had for the chats of one budget of this job. Release 0.5.0 did not
            check it, so its covers_origin can be wrong after a change of the budget period.'}
        max_origin_epsilon: {type: number, minimum: 0.01, maximum: 100.0, description: 'The highest epsilon of the
            jobs that it continues, in other periods, if that exceeds its own.'}
      required: [epsilon]
    Comparison:
      description: What an evaluation job compares. Its version 0 is the candidate.
      type: object
      properties:
        baseline: {type: string, pattern: '^[A-Za-z0-9._-]{1,64}(@[0-9]{1,9})?(?!\n)$'}
        candidate: {type: string, pattern: '^[A-Za-z0-9._-]{1,64}(@[0-9]{1,9})?(?!\n)$'}
        baseline_blocks:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        stripe_count: {type: integer, minimum: 1, maximum: 256}
      required: [baseline, candidate, baseline_blocks, stripe_count]
    Manifest:
      description: One version of the model. Its digest is that of its bytes as served.
      type: object
      properties:
        format_version:
          enum: [1]
          default: 1
        job_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
        version: {type: integer, minimum: 0, maximum: 9007199254740992}
        parent: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        blocks:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        change:
          anyOf:
          - {$ref: '#/components/schemas/Change'}
          - {type: 'null'}
          default: null
        contributors: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
      required: [job_id, version, parent, blocks]
    Change:
      description: What a round changed.
      type: object
      properties:
        block: {type: integer, minimum: 0, maximum: 9007199254740992}
        patch: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        patch_size_bytes: {type: integer, minimum: 0, maximum: 9007199254740992}
        master: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        contributors: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        snapshot:
          anyOf:
          - {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
          - {type: 'null'}
          default: null
      required: [block, patch, patch_size_bytes, master, contributors]
    JobList:
      type: object
      properties:
        jobs:
          type: array
          items: {$ref: '#/components/schemas/JobStatus'}
      required: [jobs]
    JobStatus:
      type: object
      properties:
        job_id: {type: string}
        spec: {$ref: '#/components/schemas/JobSpec'}
        phase:
          enum: [cancelled, finished, paused, queued, running]
        reason_code: {type: string}
        reason: {type: string}
        submitted_unix_seconds: {type: number}
        submitter:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        started_unix_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        descriptor_digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        latest_version: {type: integer}
        manifest_digests:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
          default: []
        progress:
          anyOf:
          - {$ref: '#/components/schemas/JobProgress'}
          - {type: 'null'}
          default: null
        open_rounds:
          type: array
          items: {$ref: '#/components/schemas/OpenRoundStatus'}
          default: []
        plan_reasons:
          type: array
          items: {type: string}
          default: []
        client_refusals:
          type: array
          items: {$ref: '#/components/schemas/RefusalSummary'}
          default: []
        client_faults:
          type: array
          items: {type: string}
          default: []
        history:
          type: array
          items: {$ref: '#/components/schemas/RoundSummary'}
          default: []
        privacy: {type: string, default: ''}
        quality:
          $ref: '#/components/schemas/JobQuality'
          default: {}
        accepted_version: {type: integer, default: 0}
        expired_job_ids:
          type: array
          items: {type: string}
          default: []
        awaited_job_ids:
          type: array
          items: {type: string}
          default: []
        origin:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        losses:
          type: array
          items: {type: string}
          default: []
      required: [job_id, spec, phase, reason_code, reason, submitted_unix_seconds, descriptor_digest, latest_version]
    JobProgress:
      type: object
      properties:
        wait_seconds: {type: number}
        max_wait_seconds: {type: number}
        lacks_clients: {type: boolean, default: false}
      required: [wait_seconds, max_wait_seconds]
    OpenRoundStatus:
      type: object
      properties:
        round: {type: integer}
        block: {type: integer}
        assigned_count: {type: integer}
        delivered_count: {type: integer}
        deadline_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
      required: [round, block, assigned_count, delivered_count, deadline_seconds]
    RefusalSummary:
      description: Clients that cannot take part in a job.
      type: object
      properties:
        reason: {type: string}
        client_count: {type: integer}
        message: {type: string}
        is_estimate: {type: boolean, default: false}
      required: [reason, client_count, message]
    RoundSummary:
      type: object
      properties:
        round: {type: integer}
        block: {type: integer}
        committed_unix_seconds: {type: number}
        commit_seconds: {type: number}
        step_seconds:
          type: object
          additionalProperties: {type: number}
          default: {}
        train_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
        assigned_count: {type: integer}
        counted_count: {type: integer}
        step_budget:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
        scheduled_steps:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
        counted_steps:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
        prefetching_count: {type: integer}
        patch_size_bytes: {type: integer}
        refusal_counts:
          type: object
          additionalProperties: {type: integer}
        statistics:
          anyOf:
          - {$ref: '#/components/schemas/RoundStatistics'}
          - {type: 'null'}
          default: null
        train_loss:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        train_detail:
          $ref: '#/components/schemas/LossDetail'
          default: {}
        diverged_count: {type: integer, default: 0}
        gain:
          anyOf:
          - {$ref: '#/components/schemas/Gain'}
          - {type: 'null'}
          default: null
        held_out_loss:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        initial_held_out_loss:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        held_out_detail:
          $ref: '#/components/schemas/LossDetail'
          default: {}
        initial_held_out_detail:
          $ref: '#/components/schemas/LossDetail'
          default: {}
        released_share:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        was_paused: {type: boolean, default: false}
        phases:
          anyOf:
          - {$ref: '#/components/schemas/RoundPhases'}
          - {type: 'null'}
          default: null
      required: [round, block, committed_unix_seconds, commit_seconds, train_seconds, assigned_count, counted_count,
        prefetching_count, patch_size_bytes, refusal_counts]
    RoundStatistics:
      type: object
      properties:
        set_sums:
          type: array
          items: {$ref: '#/components/schemas/StatisticsFields'}
        noise_deviation: {type: number, default: 0.0}
        evaluation:
          anyOf:
          - {$ref: '#/components/schemas/Evaluation'}
          - {type: 'null'}
          default: null
        difference_clip: {type: number, default: 0.0}
      required: [set_sums]
    StatisticsFields:
      description: One number per field. A client's are from -1 to 1. See aggregation/evaluation/statistics.py.
      type: array
      prefixItems:
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      - {type: number, default: 0}
      minItems: 0
      maxItems: 10
    Evaluation:
      type: array
      prefixItems:
      - {type: integer}
      - enum: [recent, total]
      - {type: integer}
      - {type: integer}
      minItems: 4
      maxItems: 4
    LossDetail:
      type: object
      properties:
        error: {type: number, default: 0.0}
        has_diverged: {type: boolean, default: false}
      required: []
    Gain:
      description: The clients' mean of loss(reference_version) - loss(version), on their held-out chats, in nats.
      type: object
      properties:
        version: {type: integer}
        first_version: {type: integer}
        reference_version: {type: integer}
        value: {type: number}
        error: {type: number}
        clip: {type: number}
        skew_allowance: {type: number, default: 0.0}
      required: [version, first_version, reference_version, value, error, clip]
    RoundPhases:
      description: The times are seconds since `opened_unix_seconds`.
      type: object
      properties:
        opened_unix_seconds: {type: number}
        training:
          anyOf:
          - {$ref: '#/components/schemas/PhaseTimes'}
          - {type: 'null'}
          default: null
        upload:
          anyOf:
          - {$ref: '#/components/schemas/PhaseTimes'}
          - {type: 'null'}
          default: null
        install:
          anyOf:
          - {$ref: '#/components/schemas/PhaseTimes'}
          - {type: 'null'}
          default: null
        servers:
          type: array
          items: {$ref: '#/components/schemas/ServerLoad'}
          default: []
        is_inherited: {type: boolean, default: false}
      required: [opened_unix_seconds]
    PhaseTimes:
      description: When half of a round's clients, 90% of them and the last one had finished a phase.
      type: object
      properties:
        client_count: {type: integer}
        p50_seconds: {type: number}
        p90_seconds: {type: number}
        end_seconds: {type: number}
        tail_causes:
          type: object
          additionalProperties: {type: integer}
          default: {}
      required: [client_count, p50_seconds, p90_seconds, end_seconds]
    ServerLoad:
      description: A node's event loop, between two commits of a job.
      type: object
      properties:
        node_id: {type: string}
        role: {type: string}
        busy_share: {type: number}
        queue_delay_seconds: {type: number}
      required: [node_id, role, busy_share, queue_delay_seconds]
    JobQuality:
      description: What the evaluations up to a job's latest commit show.
      type: object
      properties:
        gain:
          anyOf:
          - {$ref: '#/components/schemas/Gain'}
          - {type: 'null'}
          default: null
        divergence:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        limitation:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        warning:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        comparison:
          anyOf:
          - {$ref: '#/components/schemas/ComparisonResult'}
          - {type: 'null'}
          default: null
      required: []
    ComparisonResult:
      description: The result of an evaluation job. Each error is half the width of a 95% interval, with the noise.
      type: object
      properties:
        baseline: {type: string}
        candidate: {type: string}
        difference: {type: number}
        error: {type: number}
        improved_share: {type: number}
        improved_error: {type: number}
        client_count: {type: integer}
        clip: {type: number}
        max_forger_shift: {type: number}
      required: [baseline, candidate, difference, error, improved_share, improved_error, client_count, clip, max_forger_shift]
    ReceivedSubmission:
      description: A request with an `idempotency_key` needs no `job_id`.
      type: object
      properties:
        spec: {$ref: '#/components/schemas/JobSpec'}
        model:
          anyOf:
          - {$ref: '#/components/schemas/ImportedModel'}
          - {type: 'null'}
          default: null
        origin:
          anyOf:
          - {$ref: '#/components/schemas/VersionReference'}
          - {type: 'null'}
          default: null
        idempotency_key:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        after_job_id:
          anyOf:
          - {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          - {type: 'null'}
          default: null
        batch_id:
          anyOf:
          - {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          - {type: 'null'}
          default: null
        compiled_template:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        inherited_keys:
          type: array
          items:
            enum: [max_length, periods]
          default: []
        job_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
      required: [spec]
    ImportedModel:
      type: object
      properties:
        layout: {$ref: '#/components/schemas/ModelLayout'}
        block_digests:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
      required: [layout, block_digests]
    VersionReference:
      type: object
      properties:
        job_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
        version:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
      required: [job_id]
    CommandCount:
      type: object
      properties:
        command_count: {type: integer, minimum: 0, maximum: 9007199254740992}
      required: [command_count]
    EligibilityQuery:
      type: object
      properties:
        eligibility:
          type: object
          propertyNames: {maxLength: 32, pattern: '^[A-Za-z][A-Za-z0-9_-]*(?!\n)$'}
          additionalProperties:
            anyOf:
            - type: array
              items:
                anyOf:
                - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
                - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
                - {type: boolean}
              maxItems: 256
              minItems: 1
            - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
            - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
            - {type: boolean}
            - {$ref: '#/components/schemas/AttributeRange'}
          maxProperties: 32
          default: {}
        by:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
      required: []
    PolicyQuery:
      type: object
      properties:
        eligibility:
          type: object
          propertyNames: {maxLength: 32, pattern: '^[A-Za-z][A-Za-z0-9_-]*(?!\n)$'}
          additionalProperties:
            anyOf:
            - type: array
              items:
                anyOf:
                - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
                - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
                - {type: boolean}
              maxItems: 256
              minItems: 1
            - {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
            - {type: number, minimum: -1000000000000000.0, maximum: 1000000000000000.0}
            - {type: boolean}
            - {$ref: '#/components/schemas/AttributeRange'}
          maxProperties: 32
          default: {}
        account:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        origin:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        periods:
          type: array
          items: {type: string}
          maxItems: 64
          default: []
      required: []
    Budgets:
      type: object
      properties:
        total_epsilon:
          anyOf:
          - {type: number}
          - {type: 'null'}
        budget_period:
          anyOf:
          - enum: [day, month, quarter, week, year]
          - {type: 'null'}
        client_count: {type: integer}
        remaining:
          type: array
          items: {$ref: '#/components/schemas/RemainingBudget'}
          default: []
        cumulative_epsilon:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
      required: [total_epsilon, budget_period, client_count]
    RemainingBudget:
      description: Running and queued jobs count with what they reserve.
      type: object
      properties:
        period:
          anyOf:
          - {type: string}
          - {type: 'null'}
        charged_count: {type: integer}
        median_epsilon: {type: number}
        min_epsilon: {type: number}
        is_estimate: {type: boolean, default: false}
      required: [period, charged_count, median_epsilon, min_epsilon]
    EligibleClients:
      type: object
      properties:
        count: {type: integer}
        min_count: {type: integer}
        max_count: {type: integer}
        checked_in_count: {type: integer}
        fleet_size: {type: integer}
        sample_size: {type: integer}
        is_sample_complete: {type: boolean}
        unmet_conditions:
          type: array
          items: {$ref: '#/components/schemas/UnmetCondition'}
          default: []
        values:
          type: array
          items: {type: string}
          default: []
      required: [count, min_count, max_count, checked_in_count, fleet_size, sample_size, is_sample_complete]
    UnmetCondition:
      type: object
      properties:
        name: {type: string}
        is_reported: {type: boolean}
        common_texts:
          type: array
          items: {type: string}
      required: [name, is_reported, common_texts]
    Funnel:
      type: object
      properties:
        job_id: {type: string}
        latest_version: {type: integer}
        by: {type: string}
        values:
          type: array
          items: {type: string}
        attribute_names:
          type: array
          items: {type: string}
        stages:
          type: array
          items: {$ref: '#/components/schemas/FunnelStage'}
        note: {type: string, default: ''}
      required: [job_id, latest_version, by, values, attribute_names, stages]
    FunnelStage:
      type: object
      properties:
        count: {type: integer}
        is_estimate: {type: boolean}
        by_value:
          type: object
          additionalProperties: {type: integer}
        name:
          enum: [assigned, counted, eligible, enrolled, loaded, online]
        losses:
          type: array
          items: {$ref: '#/components/schemas/FunnelLoss'}
      required: [count, is_estimate, by_value, name, losses]
    FunnelLoss:
      type: object
      properties:
        count: {type: integer}
        is_estimate: {type: boolean}
        by_value:
          type: object
          additionalProperties: {type: integer}
        reason_code: {type: string}
        description: {type: string}
        is_fault: {type: boolean}
        details:
          type: object
          additionalProperties: {type: integer}
      required: [count, is_estimate, by_value, reason_code, description, is_fault, details]
    PolicyReply:
      type: object
      properties:
        policy: {$ref: '#/components/schemas/PrivacyPolicy'}
        identity_keys:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        enrolled_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        operator_holds_keys: {type: boolean, default: false}
        costs:
          $ref: '#/components/schemas/FleetCosts'
          default: {}
      required: [policy, identity_keys]
    PrivacyPolicy:
      description: The weakest job that clients and key holders accept. An unknown term is an error.
      type: object
      properties:
        min_sum_size: {type: integer, minimum: 2, default: 100}
        min_noise: {type: number, minimum: 0, maximum: 10000.0, default: 0.0, description: Lowest noise multiplier
            of a job.}
        allow_plain_updates: {type: boolean, description: Permits nothing. True shows that an earlier release may
            have run plain jobs under this policy.}
        max_epsilon:
          anyOf:
          - {type: number, minimum: 0.01}
          - enum: [inf]
          - {type: 'null'}
          default: null
          description: Limit for a job together with the jobs that it continues. None is 8, and inf permits no noise.
        max_total_epsilon:
          anyOf:
          - {type: number, minimum: 0.01}
          - enum: [inf]
          - {type: 'null'}
          default: null
          description: Limit over all jobs of one client. None is max_epsilon if that is stated, and otherwise inf.
        budget_period:
          anyOf:
          - enum: [day, month, quarter, week, year]
          - {type: 'null'}
          default: null
          description: Both limits then hold for a client's chats of each period, and the total one is never inf.
        budget_start:
          anyOf:
          - {type: string, format: date}
          - {type: 'null'}
          default: null
          description: Jobs from before budget_period count against the chats before this day. None is all chats.
      required: []
    FleetCosts:
      type: object
      properties:
        account_costs:
          $ref: '#/components/schemas/RecordedCosts'
          default: {}
        total_costs:
          type: array
          items: {$ref: '#/components/schemas/CostQuantile'}
          default: []
        is_sampled: {type: boolean, default: false}
        absent_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        fleet_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        present_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        origin_entry_digests:
          anyOf:
          - type: array
            items: {type: string}
          - {type: 'null'}
          default: null
        periods:
          type: array
          items: {type: string}
          default: []
        max_cumulative_cost:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: 0.0
        origin_budget_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 1}
        max_origin_cost:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
      required: []
    RecordedCosts:
      description: They follow from the clients' participation alone, which the coordinators see anyway.
      type: object
      properties:
        quantiles:
          type: array
          items: {$ref: '#/components/schemas/CostQuantile'}
          default: []
        revoked_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        new_count:
          anyOf:
          - {type: integer, minimum: 0, maximum: 9007199254740992}
          - {type: 'null'}
          default: null
        periods:
          type: array
          items: {type: string}
          default: []
        is_sampled: {type: boolean, default: false}
        client_costs:
          type: object
          additionalProperties: {type: number}
          default: {}
      required: []
    CostQuantile:
      description: The clients after the previous quantile, up to `last_rank`, have each spent at most `cost`.
      type: array
      prefixItems:
      - {type: integer}
      - {type: number}
      minItems: 2
      maxItems: 2
