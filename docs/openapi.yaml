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
      summary: Send a range of the masked or plain update whose tree hash is `digest`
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
        manifest_version: {type: integer, minimum: -1, maximum: 9007199254740992, default: -1}
        pending_bytes:
          anyOf:
          - {type: integer, minimum: 0, maximum: 9007199254740992}
          - {type: 'null'}
          default: null
        loading_bytes:
          anyOf:
          - {type: integer, minimum: 0, maximum: 9007199254740992}
          - {type: 'null'}
          default: null
        is_available: {type: boolean, default: true}
        has_examples: {type: boolean, default: true}
        refusal:
          anyOf:
          - {$ref: '#/components/schemas/JobRefusal'}
          - {type: 'null'}
          default: null
        is_credential_refused: {type: boolean, default: false}
        is_invited: {type: boolean, default: false}
        suspension_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0}
        contributed_rounds: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        budget:
          anyOf:
          - {$ref: '#/components/schemas/BudgetReport'}
          - {type: 'null'}
          default: null
        pace:
          anyOf:
          - {$ref: '#/components/schemas/PaceReport'}
          - {type: 'null'}
          default: null
        finished_pace:
          anyOf:
          - {$ref: '#/components/schemas/PaceReport'}
          - {type: 'null'}
          default: null
        upload_bytes_per_second:
          anyOf:
          - {type: number, minimum: 1, maximum: 1000000000000.0}
          - {type: 'null'}
          default: null
        download_bytes_per_second:
          anyOf:
          - {type: number, minimum: 1, maximum: 1000000000000.0}
          - {type: 'null'}
          default: null
        state_tag: {type: string, maxLength: 64, default: ''}
        wait_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0}
        attributes:
          type: object
          propertyNames: {maxLength: 32, pattern: '^[A-Za-z][A-Za-z0-9_-]*(?!\n)$'}
          additionalProperties: {type: string, maxLength: 64, pattern: '^[^\x00-\x1f\x7f-\x9f]+(?!\n)$'}
          maxProperties: 16
          default: {}
        task_end_seconds:
          anyOf:
          - {type: number, minimum: 0, maximum: 10000000.0}
          - {type: 'null'}
          default: null
        declined_job_ids:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          maxItems: 32
          default: []
        other_job_rounds:
          type: object
          propertyNames: {maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          additionalProperties: {type: integer, minimum: 0, maximum: 9007199254740992}
          maxProperties: 32
          default: {}
        format_version: {type: integer}
      required: []
    JobRefusal:
      description: Why the client cannot take part in CheckIn.job_id.
      type: object
      properties:
        reason:
          enum: [load_error, no_credential, policy]
        message: {type: string, maxLength: 500, default: ''}
      required: [reason]
    BudgetReport:
      description: What a client tells the planner. It follows from its participation alone.
      type: object
      properties:
        remaining_cost: {type: number, minimum: 0, maximum: 10000.0}
        remaining_rounds: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        paid_rounds:
          type: array
          items: {type: integer, minimum: 0, maximum: 9007199254740992}
          maxItems: 2
          default: []
        remaining_total_cost:
          anyOf:
          - {type: number, minimum: 0, maximum: 10000.0}
          - {type: 'null'}
          default: null
      required: [remaining_cost]
    PaceReport:
      description: The client's latest speed measurement, from a finished or a running round.
      type: object
      properties:
        round: {type: integer, minimum: 0, maximum: 9007199254740992}
        train_seconds: {type: number, exclusiveMinimum: 0, maximum: 10000000.0}
        delay_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0}
      required: [round, train_seconds]
    CheckInReply:
      type: object
      properties:
        is_invited: {type: boolean}
        position:
          anyOf:
          - {$ref: '#/components/schemas/RecordPosition'}
          - {type: 'null'}
          default: null
        state_tag: {type: string, default: ''}
        retry_after_seconds: {type: number, default: 0.0}
        job:
          anyOf:
          - {$ref: '#/components/schemas/JobAnnouncement'}
          - {type: 'null'}
          default: null
        assignments:
          type: array
          items: {$ref: '#/components/schemas/Assignment'}
          default: []
        aggregators:
          type: array
          items: {$ref: '#/components/schemas/AggregatorAddress'}
          default: []
        download_urls:
          type: array
          items: {type: string}
          default: []
        cdn:
          anyOf:
          - {$ref: '#/components/schemas/CdnAccess'}
          - {type: 'null'}
          default: null
        next_announcement_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        fleet_rates:
          anyOf:
          - {$ref: '#/components/schemas/LinkRates'}
          - {type: 'null'}
          default: null
        stall_timeout_seconds: {type: number, default: 10.0}
        has_leader: {type: boolean, default: true}
        refused_digest:
          anyOf:
          - {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
          - {type: 'null'}
          default: null
        is_refusal_deferred: {type: boolean, default: false}
        open_job_ids:
          type: array
          items: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
          default: []
        message:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
      required: [is_invited]
    RecordPosition:
      description: The committed record that a reply describes. (epoch, sequence) orders the replies of one lineage.
      type: object
      properties:
        epoch: {type: integer, minimum: 0, maximum: 9007199254740992}
        sequence: {type: integer, minimum: 0, maximum: 9007199254740992}
        cluster_id: {type: string, maxLength: 64, default: ''}
        lineage_id: {type: string, maxLength: 64, default: ''}
      required: [epoch, sequence]
    JobAnnouncement:
      type: object
      properties:
        job_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
        descriptor_digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        latest_version: {type: integer}
        latest_digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        is_finished: {type: boolean, default: false}
        manifests:
          type: array
          items: {type: string}
          default: []
      required: [job_id, descriptor_digest, latest_version, latest_digest]
    Assignment:
      type: object
      properties:
        round: {type: integer}
        block: {type: integer}
        base_version: {type: integer}
        base_digest: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        ticket: {type: string}
        deadline_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        transfer_seconds:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        max_stripes:
          anyOf:
          - {type: integer}
          - {type: 'null'}
          default: null
        step_count:
          anyOf:
          - {type: integer, minimum: 1}
          - {type: 'null'}
          default: null
      required: [round, block, base_version, base_digest, ticket]
    AggregatorAddress:
      type: object
      properties:
        node_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
        url: {type: string}
        incarnation: {type: string}
        is_draining: {type: boolean, default: false}
        weight: {type: number, exclusiveMinimum: 0, default: 1.0}
        site: {type: string, maxLength: 64, pattern: '^([a-z0-9][a-z0-9._-]*)?(?!\n)$', default: ''}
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
        download: {type: number, minimum: 1, maximum: 1000000000000.0}
      required: [upload, download]
    UploadReply:
      description: Answer (status 200) to PUT and GET on UPLOAD_PATH.
      type: object
      properties:
        status:
          enum: [counted, invalid, partial, received, round_closed, stale]
        incarnation: {type: string}
        offset: {type: integer, default: 0}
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
        reason:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        message:
          anyOf:
          - {type: string}
          - {type: 'null'}
          default: null
        retry_after_seconds: {type: number, minimum: 0, maximum: 10000000.0, default: 0.0}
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
          enum: [1, 2, 3, 4, 5]
          default: 1
        job_id: {type: string, maxLength: 64, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]*(?!\n)$'}
        spec: {$ref: '#/components/schemas/JobSpec'}
        layout: {$ref: '#/components/schemas/ModelLayout'}
        schedule:
          type: array
          items: {type: integer}
        learning_rate: {type: number}
        min_updates: {type: integer}
        max_update_rms: {type: number}
        max_update_magnitude: {type: number}
        max_update_weight: {type: integer}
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
      required: [job_id, spec, layout, schedule, learning_rate, min_updates, max_update_rms, max_update_magnitude,
        max_update_weight]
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
        clients_per_round: {type: integer, minimum: 2, maximum: 50000}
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
        max_update_rms:
          anyOf:
          - {type: number, exclusiveMinimum: 0, maximum: 10}
          - {type: 'null'}
          default: null
        tenure_rounds:
          anyOf:
          - {type: integer, minimum: 1}
          - {type: 'null'}
          default: null
        divergence_factor: {type: number, exclusiveMinimum: 1, default: 1.03}
        secure_aggregation: {type: boolean, default: true}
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
          maxProperties: 16
          default: {}
        priority: {type: number, minimum: 0.01, maximum: 100.0, default: 1.0}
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
        max_level: {type: integer, minimum: 1, exclusiveMaximum: 16777216}
        clip_level: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0}
        min_stripes: {type: integer, minimum: 1, maximum: 256}
        max_stripes: {type: integer, minimum: 1, maximum: 256}
        max_stripe_updates: {type: integer, minimum: 2}
        min_sum_size: {type: integer, minimum: 2}
        noise_multiplier: {type: number, minimum: 0, maximum: 10000.0}
        rate_factor: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0}
        vector_rate_factor: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0, default: 1.0}
        guarantee:
          anyOf:
          - {$ref: '#/components/schemas/FormalGuarantee'}
          - {type: 'null'}
          default: null
        evaluation_set_count:
          enum: [1, 3]
          default: 1
        gain_clip: {type: number, exclusiveMinimum: 0, maximum: 1000000000000.0, default: 4.0}
        operator_holds_keys: {type: boolean, default: false}
      required: [envelope_key, ring_bits, scale, max_level, clip_level, min_stripes, max_stripes, max_stripe_updates,
        min_sum_size, noise_multiplier, rate_factor]
    EnvelopeKey:
      description: The key holders' X25519 public key for one job.
      type: object
      properties:
        public_key: {type: string, maxLength: 64, pattern: '^[0-9a-f]{64}$'}
        signature: {type: string, maxLength: 128, pattern: '^[0-9a-f]{128}$'}
      required: [public_key, signature]
    FormalGuarantee:
      description: Clients and key holders refuse an update that would take a client's cost in `account` past epsilon.
      type: object
      properties:
        epsilon: {type: number, minimum: 0.01, maximum: 100.0}
        delta: {type: number, minimum: 1.0e-12, maximum: 1.0e-06, default: 1.0e-06}
        account: {type: string, maxLength: 64, default: ''}
        covers_origin: {type: boolean, default: true}
        noise_correlation: {type: number, minimum: 0, maximum: 0.99, default: 0.0}
        statistics_share: {type: number, minimum: 0.001, maximum: 0.99, default: 0.5}
        budget_per_round: {type: number, minimum: 1.0e-12, maximum: 10000.0, default: 1.0}
        planned_rounds: {type: integer, minimum: 1, maximum: 1000000000, default: 1000000000}
        spending_exponent: {type: number, minimum: 1, maximum: 100, default: 1.0}
        mean_norm: {type: number, minimum: 0.001, maximum: 1, default: 1.0}
        mean_rounds: {type: number, minimum: 1, maximum: 10000.0, default: 1.0}
        fleet_size: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        mean_round_cost: {type: number, minimum: 0, maximum: 10000.0, default: 0.0}
        remaining_epsilon:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
        cumulative_epsilon:
          anyOf:
          - {type: number}
          - {type: 'null'}
          default: null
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
      required: [version, first_version, reference_version, value, error, clip]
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
        version: {type: integer}
      required: [job_id, version]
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
          maxProperties: 16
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
          maxProperties: 16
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
        min_noise: {type: number, minimum: 0, maximum: 10000.0, default: 0.0}
        allow_plain_updates: {type: boolean, default: false}
        max_epsilon:
          anyOf:
          - {type: number, minimum: 0.01}
          - enum: [inf]
          - {type: 'null'}
          default: null
        max_total_epsilon:
          anyOf:
          - {type: number, minimum: 0.01}
          - enum: [inf]
          - {type: 'null'}
          default: null
        budget_period:
          anyOf:
          - enum: [day, month, quarter, week, year]
          - {type: 'null'}
          default: null
        budget_start:
          anyOf:
          - {type: string, format: date}
          - {type: 'null'}
          default: null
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
        absent_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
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
        max_cumulative_cost: {type: number, default: 0.0}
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
        budget_count: {type: integer, minimum: 0, maximum: 9007199254740992, default: 0}
        max_budget_cost: {type: number, default: 0.0}
        max_cumulative_cost: {type: number, default: 0.0}
      required: []
    CostQuantile:
      description: The clients after the previous quantile, up to `last_rank`, have each spent at most `cost`.
      type: array
      prefixItems:
      - {type: integer}
      - {type: number}
      minItems: 2
      maxItems: 2
